# A view or routine took the collation of its caller

**Found by** the statements and operations testers, both models.

**Symptom.** One view gave different rows on connections with different collations. After an upgrade, a view and a trigger of format 3 changed their results on a connection that started without a database.

**Cause.** A stored object kept its `sql_mode`, but not its `collation_connection`.

**Fix.** It stores the collation, which `SHOW CREATE` and `information_schema` report, so a dump keeps it. A routine replaces the session's collation while it runs. A view is bound inside its reader's statement, so if the two differ, each literal and call of its query is wrapped (`ApplyViewCollation`). An object of formats 1 to 4 gets that of a connection that started in its database, as the database was at the object's creation.

**Rejected.** Taking the database's present collation: `ALTER DATABASE`, which the manual suggests after an upgrade, would change the views.

**Regressions.** The SQL tester, a model, found two. A view's `CAST` had its creator's collation, which the check for an illegal mix excused only for the reader's, so the view failed with error 1267; the check now excuses both. The assumed collation changed an earlier view for an application that always runs `SET NAMES`. Such an object now follows a caller that has set its collation, as it did before, so it stays dependent on the caller until it is created again.

The upgrade also changed a view of format 4 in a `utf8mb4_0900_bin` database, for a client that starts in another database. If `main` was created with a collation, the cluster has no change of format 3, so such an object now follows each caller, as it did (`FollowsCaller`).

**No fix is possible** for the dependence on the caller. Format 4 writes the same change for a view that was created under the default and for one created after `SET NAMES`. A reader that has run that `SET NAMES` needs the first collation for one (`format_4_view_follows_set_names.py`, expected to fail) and the second for the other (`upgrade_changes_collation_of_view.py`). Likewise, in a cluster that format 3 founded, nothing tells its views from those of format 4.

**Test.** `upgrade_changes_view_of_binary_database.py`, `TestObjectFollowsItsCallerOnlyIfNoChangeCanHaveFormat3`, `TestViewComparesItsCastWithAColumnForEveryReader`, `upgrade_changes_collation_of_view.py`, `TestStoredObjectsKeepTheCollationOfTheirCreator`, `TestObjectOfEarlierFormatTakesTheCollationAtItsCreation`.

**Cost.** A field in `create_object`. Nothing tells an object of format 3 from one of format 4, so one of format 3 in a database with a declared collation keeps what format 4 gave it, `utf8mb4_0900_ai_ci`. A column's default expression still compares two literals in the writer's collation.

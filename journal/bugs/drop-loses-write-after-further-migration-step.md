# A further step of a client's migration hid a missed write from the drop

A tester, a model, found three cases on running nodes. One connection scanned a table, wrote converted rows to a table with rows, took one more step, and dropped the old table. Another connection's write was in no table and no conflict.

| Step | Cause | Rule now |
|---|---|---|
| It deleted an old row. | Each deletion on the node then counted as the migration's. | The connection remembers its own commits to the scanned table. Only their writes are exempt, and a missed write that they superseded is listed. |
| It updated or inserted an old row. | The scan lost that column for all rows, or was discarded. | The same. |
| It verified the copy by a query. | Each scan replaced the last. | A scan that has fed a table stays its source until a scan of all its columns has fed that table. |

Another tester, a model, found that the drop then listed the rows of the connection's own `TRUNCATE`, unconditional `DELETE` or `SET old = NULL`, if new values followed, and those of its own revert.
These commits were not remembered as its own. Now they are (`drop_lists_rows_of_own_truncate.py`).

**Cost.** The drop lists the rows that another connection deletes for such a migration. A long-lived connection that drops a table itself can list more edits, since its earlier scans now count. Each scan holds up to 16,384 runs
of consecutive own commits in memory, and the drop lists the own writes beyond them. Nothing new is stored.

**Open.** A loop that scans the same columns for each batch loses an edit of a copied row before its last scan (`drop_loses_edit_between_scans_of_batches.py`). It has the statements of an application that reads and writes
repeatedly, the case "later scan" of `TestDropAfterOrdinaryWorkOfSeveralConnectionsOpensNoConflict`, which must list nothing. For the same reason ("worker rescans"), a verification that reads all copied columns hides the edit from
another connection's drop. Telling them apart by the query's condition was not tried.

**Tests.** `TestDropListsTheMissedWriteDespiteFurtherStepsOfTheMigration`, `drop_omits_user_deletion_after_own_deletion.py`, `drop_loses_edit_after_own_update_of_other_row.py` and `drop_loses_edit_after_verification_query.py`.

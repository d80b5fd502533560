# Reverting a copy migration returned a deleted row

Found by the history tester, a model. The row had been deleted from the copy, and no conflict said so.

**Cause.** The check of a drop reads only shown rows.

**Fix.** The revert is refused if it restores a table, and another commit has deleted a row that the reverted commits wrote to a new table with most of its column names.
The first version needed equal keys and an unused copy; the SQL tester, a model, showed both gaps.

**Test.** The scenario `reverts_of_migrations`.

**Cost.** That refusal, also for a new table that only has the old one's column names, as the rules tester, a model, showed; and a lookup of each copied row; not measured.

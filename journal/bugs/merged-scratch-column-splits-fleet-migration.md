# A merged scratch column splits a later migration (open)

The core tester, a model, found it on running nodes. One `ADD COLUMN` on two nodes gives two columns and a `schema` conflict. Format 2 has it too.

**Cause.** A column's ID counts the earlier holders of its name, and an offline node lacks the merge's.

A branch that recreates a scratch table before its merge, while its node creates the table once, gets two tables for the same reason.

**Fix.** None. The branch's next `ADD COLUMN` cannot take the ID of its dropped column, and the offline node takes just that one. So the node can agree with only one of them, and without the reservation
[the other bug](scratch-column-duplicates-later-migration.md) returns. Agreeing with both needs a lasting map from the branch's IDs to the node's, applied to every merged row, mark and
schema change. It was not built.

A node could count a reservation only while it has the unrefreshed branch. That was not built either: two synced nodes, which agree now, would split whenever one of them keeps the branch.
In format 2 the script ends with one column, and the offline node's value only in a conflict.

**Test.** `merged_scratch_column_splits_fleet_migration.py`, expected to fail.

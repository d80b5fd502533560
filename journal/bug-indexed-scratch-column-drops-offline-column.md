# A scratch column that an index refers to drops an offline node's column (open)

Noted with the [fix for scratch tables](bug-branch-scratch-table-drops-offline-table.md), and reproduced on running nodes. A `schema` conflict holds the offline node's values,
and `restore` returns the column.

**Cause.** The merge still creates and drops a scratch column if a remaining change refers to it, such as a two-column index or `ADD ... AFTER`.

**Fix.** None. Two designs were worked through and not built, because each replaces a conflict by a silent difference. If the index keeps the omitted column, it gains the
offline node's, and a `UNIQUE` one then accepts rows that the branch refuses. If the merge removes the column from the index, the offline node's index with the same ID can lose it too.
The index needs an ID of its own, to which the branch's later changes are translated.

**Test.** `test/knownbugs/testdata/indexed_scratch_column_drops_offline_column.py`, expected to fail.

# A scratch column that an index referred to dropped an offline node's column

Noted with the [fix for scratch tables](branch-scratch-table-drops-offline-table.md), and reproduced on running nodes. A `schema` conflict held the offline node's values.

**Cause.** The merge still created and dropped a scratch column if a remaining change referred to it, such as a two-column index or `ADD ... AFTER`.

**Fix.** The merge delivers the index without the column, under IDs derived from its own, and translates the branch's later changes to them. If the branch undoes the drop, the whole
index replaces it. `AFTER` names the column before the scratch one.

Two simpler designs replace a conflict by a silent difference. If the index keeps the omitted column, it gains the offline node's, and a `UNIQUE` one then accepts rows that the branch
refuses. If it loses the column under its own ID, the offline node's equal index can lose it too.

**Test.** `internal/testing/sim/testdata/branch_scratch_references`.

**Cost.** No format changed. Speed was not measured. The merge still creates and drops the second scratch column of one index, and one that an expression has read.

# A branch's scratch table dropped an offline node's equal table

A model that corrected branch merges found it in the code, and it repeated on running nodes. A scratch column behaved alike.

**Cause.** The merge delivered the creation and the drop, so that the branch could undo the drop later. Equal creations count once, so the drop
also applied to the other node's table.

**Fix.** A merge omits the pair. If the branch undoes the drop later, that merge creates the object from the branch's log, with its rows. The pair is
still delivered if a change that stays refers to the object. An index over a scratch column and another one [needed a further fix](indexed-scratch-column-drops-offline-column.md).

**Test.** `internal/testing/sim/testdata/branch_scratch_objects`, and `TestMergeOmitsSchemaChangesThatCancelOut` in `internal/history/branch`, now with an offline node.

**Cost.** No format changed. Speed was not measured.

# A branch edit was lost under a drop that was merged and undone

Found by the history tester, a model. A branch edited a column, dropped it, merged, reverted the drop and merged again. The node showed the
old value.

**Cause.** A merge omits the writes under the branch's own drop, and still counts them as merged.

**Fix.** A merge that undoes a merged drop delivers the writes that were omitted with it: a table's from the merge before them, and a
column's as a step of their own. A refresh between the two merges still discards them, and the branch then shows what the node does.

This now applies to scratch objects and old merges only; see [the later fix](branch-drop-discards-work.md).

**Test.** `internal/testing/sim/testdata/reverts_of_schema`, third scenario.

**Cost.** Such a merge reads all of the branch's commits. Not measured.

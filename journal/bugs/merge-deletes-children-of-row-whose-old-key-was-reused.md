# A merge deleted the children of a moved row after its old key's next row was deleted

`TestWideIntentHistories` found it, with seeds 37502 and 40789. A node moved a row, and inserted and deleted another under its old key. A branch's deletion of
the first row was then pending, but the merge deleted its children with no conflict.

**Cause.** The merge looked for the moved row only if the key's latest row, or the one before it, had left.

**Fix.** It follows any key update that the presence records.

**Test.** `internal/testing/sim/testdata/kept_former_children`, and `TestWideIntentRegressions`.

**Cost.** No format changed. Speed was not measured.

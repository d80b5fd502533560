# A row that a revert had moved lost its trace

The merge tester, a model, found it on running nodes. One node reverted a key update, deleted the row and reverted that, while another deleted the row. It stayed
shown. The record tester, a model, found the same after the revert of a `restore`, and so did seed 22596 of `TestWideIntentHistories`.

**Cause.** A row that a revert moves was recognized only by that revert's ID, which a later write of its presence replaces.

**Fix.** The revert gives the row the same marks as a key update does: the key that it leaves, and its earlier generation. They replace the
[mark of the revert](reverted-insert-shows-hidden-row.md).

**Test.** `internal/testing/sim/testdata/key_shifts`.

**Cost.** It is part of semantics version 3. Such a row stores up to two more marks. Speed was not measured.

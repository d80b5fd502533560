# A revert of a revert of a revert undid another node's deletion

`TestWideIntentHistories` found it, and running nodes showed it too. One node reverted a row's insertion, and another deleted the row. Reverting the deletion
left a conflict, as it should. Reverting that twice more showed the row, with none.

**Cause.** Two nodes that revert one commit write equal deletions, so undoing one revert superseded the deletions of all reverts.

**Fix.** A revert that only withdrew a pending presence does not stand for earlier deletions.

**Test.** `internal/testing/sim/testdata/reverted_resolutions`.

**Cost.** No format changes. Speed was not measured.

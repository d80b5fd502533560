# A deletion at a reused key hid another row's copy

The rules tester, a model, found it on running nodes, in [an unreleased fix](sync-before-drop-returns-deleted-row.md). A laptop shifted all keys and deleted one row, while the server migrated
the table. The copy of the row that had held that key was hidden, and `keep` deleted it.

**Cause.** The copy's mark did not say which of a key's rows it was.

**Fix.** It records the original's generation. A deletion does not count if it records the move of that row or a later one.

The tester also found that a deleted row's copy was shown if the stale node had deleted the row and reverted that. [An earlier fix](marked-copy-of-live-row-is-hidden.md) took the revert for
the insert of another row. A revert or a resolution no longer counts as one.

**Test.** The last three scenarios of `internal/testing/sim/testdata/marked_copies`.

**Cost.** A fifth role of the mark, in format 3, and one read of the old table for each copied row. Speed was not measured.

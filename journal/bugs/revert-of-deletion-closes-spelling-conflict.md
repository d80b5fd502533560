# Reverting a `delete` resolution did not reopen a conflict of key spellings

Found by `TestRandomHistories` with 8,000 seeds. The row returned with one spelling and no conflict.

**Cause.** Conflicts between spellings were new, and only the revert of an update wrote the losing ones again.

**Fix.** The revert of a deletion does so too.

**Test.** `TestRevertOfDeletionReopensSpellingConflict` in `internal/history`.

**Cost.** Not measured.

# A revert of an update and a replacement left the update shown

Found by `TestRandomHistories` with 8,000 seeds. The prior value was only in a conflict, although nobody had edited the row.

**Cause.** The row came back under a new generation. To recognize it, the revert combined the identities of all presence versions in
the old generation's history. After concurrent inserts, the result was no row's identity.

**Fix.** Two generations are one row if they share any identity.

**Test.** `TestRevertOfUpdateAndReplacementAfterConcurrentInserts` in `internal/history`, and seed 1104.

**Cost.** Not measured.

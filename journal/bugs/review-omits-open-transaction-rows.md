# The review list omitted a transaction that was open during the revert

Found by the history tester, a model. A transaction read the merged patient, and committed a visit after the revert. The visit was not
listed.

**Cause.** A commit's parents are the heads when it commits, so it seemed to have seen the revert.

**Fix.** If a revert was applied since its snapshot, a commit records the snapshot's heads in the setting `snapshot`, and the list judges by
those.

**Rejected.** Failing the transaction with 1213 would have refused writes that race with no row.

**Test.** `internal/history/review_test.go`.

**Cost.** Only such commits grow, by about 10 bytes for each head.

# The review list omitted a branch's rows

Found by the history tester, a model. A visit that a branch had written before a revert, and merged after it, was not listed.

**Cause.** The merge commit follows the revert, although the branch had not seen it.

**Fix.** A merge records its branch's base as [a transaction does its snapshot](review-omits-open-transaction-rows.md). Work that a
refresh has carried keeps its older base.

**Test.** `TestReviewListCoversBranchWorkFromBeforeTheRevert` in `internal/history/branch`.

**Cost.** Not measured.

# A colleague's reverted deletion showed an evicted patient again

**Found by** the record tester, a model.

**Cause.** A revert could return a row if the node had any presence version of it. The tail's own deletion, applied just before, was one.

**Fix.** A deletion of a row that the node lacks marks that row as outside, also when a download applies the tail again.

**Test.** `TestRevertedDeletionReturnsNoEvictedRow`.

# A reverted deletion returns a transferred patient to its former clinic

**Found by** the scopes tester, a model.

**Cause.** The revert of a stale laptop's deletion wrote the former clinic again, and each value in a conflict counts.

**Fix.** A hidden reference that was written with the row's return opens nothing if the same insert has another.

**Test.** `TestUndoneDeletionDoesNotReturnTransferredRow`.

# A scoped node's resolution discards a version that nobody listed

**Found by** the scopes tester, a model, with a transfer between a listing and `resolve`.

**Cause.** A version counted as listed if the node had a later commit of its epoch, although it had lacked the row.

**Fix.** A download records, for each epoch, the bounds of the old commits whose versions it adds. Those count only for later listings.

**Cost.** After a transfer, a conflict between those bounds must be listed again.

**Test.** `TestResolutionNoticesOldVersionsThatATransferBrings`.

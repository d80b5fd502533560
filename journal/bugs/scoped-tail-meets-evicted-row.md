# A tail is applied to a row that the node has evicted

**Found by** the scopes tester, a model. Another laptop's `keep` or revert showed a patient with NULL values. A visit that the tail had moved to another patient of the scope vanished. An insert over an unsent edit hid the outside patient.

**Cause.** Only an install checked what a tail does to an evicted row, and only for its presence.

**Fix.** A row that a received revert or resolution makes live without an earlier presence gets the verdict outside. A download that evicts a row whose owner key the tail has written waits for the upload. An insert of a key that has only edits is refused.

**Test.** `TestTailOfAnotherLaptopShowsNoEvictedRow`, `TestDownloadDoesNotEvictRowThatTailHasMoved`, `TestInsertOverEditOfEvictedRowIsRefused`.

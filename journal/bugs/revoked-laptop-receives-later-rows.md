# A revoked laptop received rows that arrived with its revocation

**Found by** the record tester, a model.

**Symptom.** A server that received a revocation and later rows in one sync sent those rows to the revoked laptop.

**Cause.** The revocation was enforced by a goroutine that ran after the merged commits could be served. A large segment was also relayed before its merge.

**Fix.** The writer of each connection checks the latest roster before it sends what is queued. A node relays no further segment from the decoding of a
revocation until its merge. A later segment whose headers are decoded sooner can be offered in between, and is then withdrawn.

**Test.** `TestRevokedLaptopReceivesNoCommitThatArrivesWithItsRevocation`, `TestQueuedMessagesOfRevokedPeerAreDropped`, `TestNoSegmentIsRelayedBeforeARevocationIsMerged`.

**Cost.** One view is acquired for each write to a connection; that was not measured. Segments that arrive with a revocation spread from the log, after their merge.

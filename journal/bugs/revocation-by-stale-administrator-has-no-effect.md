# A stale administrator's revocation had no effect

Found by the access tester, a model. An administrator that had missed a revocation and readmission of a laptop revoked it. Every member went
on accepting the laptop.

**Cause.** Both revocations named the same generation, and so counted as one.

**Fix.** Each revocation has a random ID, and `raiseConcurrentRevocations` gives each a generation of its own. A credential is valid only if
its issuer knew them all. Generations taken from the wall clock were rejected, because a slow clock would bring the bug back. Records
without an ID keep their meaning.

**Test.** `TestRevocationCoversReadmissionsThatItsSignerMissed`.

**Cost.** A new field in the record. If two administrators revoke one name while apart and one readmits it, the node needs another
invitation.

# A laptop that kept writing never got its new scope

**Found by** a developer, a model.

**Symptom.** Every download was deferred, and the laptop kept the rows of its former scope.

**Cause.** A download that changes the scope must include every local commit, and the application committed during each.

**Fix.** After two such downloads, replicated commits wait for the next one, for at most 5 s and at most once a minute. One that waited across the change
fails with a serialization error, because it was checked against the former scope.

A download that takes over 2.5 s starts no pause, so that case remains open: it needs a staged download that a second one can extend.

**Test.** `TestLaptopThatKeepsWritingGetsItsNewScope`, `TestWritePauseEndsIfTheDownloadIsLost`, and `replicated_writes_block_scope_change.py`.

**Cost.** That delay of local commits.

# A failed refresh lost a branch's later edits

**Found by** the durability tester, a model. The disk filled just after a refresh had renamed the manifest. The refresh failed, later edits were acknowledged, and the next start deleted them.

**Cause.** Writing the old manifest back failed too, and the branch went on using the store that the manifest no longer named. A failed deletion had the same gap.

**Fix.** After either failure the branch's store is closed, and opens only once its manifest is durable again. That also removes the abandoned store, whose copy of the manifest
could have returned the branch after a later deletion.

**Cost.** The branch cannot be read until the disk has room.

**Test.** `TestFailedManifestChangeLosesNoLaterEdit` fails every write of both operations in turn.

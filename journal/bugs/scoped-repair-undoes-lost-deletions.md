# `repair` of a scoped node undoes lost updates and deletions

**Found by** the operations tester, a model, as a lead. After a restore of the only server, a deleted patient returned although a laptop still showed the deletion.

**Cause.** Only rows whose insert was lost were committed again, because a download does not say what a write superseded.

**Fix.** A lost SQL write is committed again too. It supersedes the server's versions that the laptop's base included and its record no longer held. Any other opens a conflict.

**Open.** Lost reverts, resolutions and transfers into the scope are only reported.

**Test.** `TestRepairReturnsUpdatesAndDeletionsThatOnlyScopedNodesShow`.

# A sync counted as complete while photos were only on their writer

**Found by** the console tester, a model, and in a review of the manual's caveats.

**How it showed.** A server showed "Sync complete" while a laptop's photos were arriving, and no warning after a cut or in the Revoke dialog. `POST /sync` succeeded by default before the server had them.

**Cause.** The state counted only commits and the node's own values, and the console ignored `missing_value_count`. The API's default preferred a quick answer.

**Fix.** The state is `syncing` while a connected peer holds a value that the server lacks, and so `interrupted` after a cut. The console names the members whose values are missing. `POST /sync` waits by default.

**Cost.** That request takes as long as the photos do.

**Not fixed.** In a cluster without a server, nobody collects values. `Only here` says so. Making laptops collect them would remove the policy's purpose.

**Tests.** `TestConsoleWarnsOfValuesThatHaveNotArrived`, `TestSyncRequestWaitsForValuesByDefault`.

# Two laptops cannot sync after their server's restarts

**Found by** the scopes tester, a model.

**Cause.** A laptop kept the cursors of 8 server processes.

**Fix.** It keeps 256, as the server does, and sends them only to other laptops.

**Test.** The script `laptops_cannot_sync_after_server_restarts`.

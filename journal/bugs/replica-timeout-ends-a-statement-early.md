# Error 1180 ended a statement early

The record tester, a model, called a procedure under `mesh_min_replicas` without a peer. It stopped after its first write, with the error that says not to repeat it. A `DROP USER` after an
open transaction dropped nobody.

**Cause.** Each commit inside a statement returned the failed wait as if the commit had failed.

**Fix.** The statement goes on without further waits, and gets error 1180 at its end. If it fails for another reason, that error also names the unconfirmed commit.

**Cost.** A procedure's handler no longer sees error 1180.

**Test.** `TestStatementRunsToItsEndAfterReplicaTimeout` in internal/sql/engine.

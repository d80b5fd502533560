# A repeated `mesh_merge` did not wait for replicas

The fault tester, a model, found it on running nodes. It returned OK although no other node held the work.

**Cause.** A `mesh_` procedure without a commit waited for nothing.

**Fix.** It waits for the node's heads, like any other write without effect.

**Test.** `TestWriteWithoutEffectWaitsForReplicas`.

**Cost.** That wait, under `mesh_min_replicas`.

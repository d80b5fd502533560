# `mesh_min_replicas` did not wait for a write that changed nothing

**Found by** the fault tester, a model.

**Symptom.** A repeated upsert was acknowledged at once, although the commit that held its value was on one disk.

**Cause.** Only a statement that made a commit waited.

**Fix.** A write without a commit waits for the heads of the snapshot that it used.

**Test.** `TestWriteWithoutEffectWaitsForReplicas`.

**Cost.** Such a write can now wait, and fail with error 1180, also for an unrelated commit that is not yet replicated.

**Check by a new tester, a model.** A repeated schema or account statement with nothing to do was still acknowledged at once. It now waits
too.

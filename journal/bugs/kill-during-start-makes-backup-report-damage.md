# After a kill during a start, backups reported false damage

The operator tester, a model, found it on running nodes. So did the creation of a branch.

**Cause.** A start with nothing to flush opens no manifest, and Pebble's checkpoint then copies none of it.

**Fix.** A checkpoint first flushes if the process has written no manifest.

**Test.** `TestCheckpointFollowsAStartThatHadNoLogToFlush`.

**Cost.** One flush in that case.

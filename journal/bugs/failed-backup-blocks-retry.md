# A failed backup blocked its own retry

The operator tester, a model, found it with a full medium. The same command was refused once there was room, because the destination was not empty.

**Cause.** A failure left `branches/` there.

**Fix.** A backup that fails removes what it wrote. It checks again under the destination's lock that nothing else is there.

**Test.** `TestFailedBackupCanBeRepeated`, which cancels the backup. The full medium was not tried again.

**Cost.** None. A backup that is killed still leaves its files.

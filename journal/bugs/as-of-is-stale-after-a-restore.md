# `AS OF` a time was stale after a restore

**Found by** the values, operations and durability testers, all models.

**How it showed.** After `backup`, `verify` of the backup and a restore, a time between the backup and the restore returned the backup's rows. So did any such time on a
branch, after a rollback of the write-ahead log, and after the restore of a disk image. A time that the clock had passed twice after the node's last write gave two answers.

**Cause.** The only record of a restore was written when the file `instance` differed, which the first command on a backup used up, and only in the node's own store.
Nothing recorded how far the clock had run after the last write.

**Fix.** One `arrivallog.Timeline` serves a node and its branches. It gets a gap at every start with the backup mark, for a copy, for each rollback, when a peer reports a
loss, and when the clock reads less than before. It stores the clock's last reading after writes, after an `AS OF`, hourly and at a stop.

**Rejected.** A restore record in each arrival log needs every branch opened at a start, and a peer's report arrives under a mutex that must not wait for the write lock.

**Cost.** A peer's report does not date the loss, so all times since the previous restore are refused. A backup that has not been served or caught up refuses the times
between its commands. Commit IDs still work. One optional local key.

**Still possible.** After a crash, the last reading can be an hour old. No time after it has been answered, unless the power failed.

**Tests.** `TestStateAtATimeNeverChanges` (random restores and clock steps), `TestAsOfRefusesTheTimeThatABackupLacks`, `TestAsOfRefusesTheTimeThatARolledBackLogLacks`,
`TestAsOfRefusesEarlierTimesOnceAPeerReportsALoss`.

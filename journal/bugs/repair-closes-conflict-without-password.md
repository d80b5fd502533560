# `repair` closed a conflict without the password that had closed it

The accounts tester, a model, found it on running nodes. The log entry of an unsent `ALTER USER` was unreadable.

**Cause.** The commit's `set_credentials` was salvaged from the schema records, and its signed record was not.

**Fix.** Without its log entry the change is omitted. The commit is reported as lost, and the conflict stays open.

**Test.** `TestPasswordWithoutItsRecordClosesNoConflict`. The tester's script passed on running nodes.

**Cost.** None.

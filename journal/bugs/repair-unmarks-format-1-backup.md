# A repair made a backup of format 1 look like a current directory

The tester of the repair and upgrade fixes, a model, found it on running nodes.
If `repair` was the first command to open such a backup, the node then served obsolete rows without waiting for a peer.

**Cause.** Opening the store creates the files whose absence identifies the backup, and only a node's start wrote the mark first.

**Fix.** `repair` writes the mark too.

**Test.** `TestServedBackupOfEachFormatWaitsForItsLostCommits` in `test/compatibility`.

**Cost.** None.

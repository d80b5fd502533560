# A restored server did not ask a server that had once been out of reach

**Found by** the replication tester, a model. A restored node started while its uplink was down. The uplink returned, a laptop ended the wait for a witness, and SQL answered without a
row that only the hub held.

**Cause.** One failed dial marked a server as asked for the rest of the process.

**Fix.** When nothing else keeps the loss open, the node dials each server again without backoff. Only attempts that begin after that can show it to be out of reach.

**Cost.** A server that drops packets delays the end of a loss by up to two dial timeouts instead of one.

**Test.** `TestBackupDialsAgainAServerThatWasOutOfReach`.

# A dropped account kept its table lock

Found by the access tester, a model. Its connection's `UNLOCK TABLES` failed with error 1045, so writers waited until it disconnected.

**Cause.** `checkAccount` refused each command, and released nothing.

**Fix.** The first refused command rolls back and releases the session's locks, and the session stays refused. An idle connection keeps them until then, or until `KILL`, as in MySQL.

**Test.** `TestDroppedAccountReleasesItsLocks`.

**Cost.** None.

# A dropped account kept its table lock

Found by the access tester, a model. Its connection's `UNLOCK TABLES` failed with error 1045, so writers waited until it disconnected.

**Cause.** `checkAccount` refused each command, and released nothing.

**Fix.** The first refused command rolls back and releases the session's locks, and the session stays refused. The operator tester, a model, then noted that an idle connection kept them. Now each load of the accounts releases those of the idle sessions of dropped accounts, and a busy session releases its own when its command ends. After a drop on another node, that load is at this node's next statement, so a writer that is waiting already waits until then.

**Test.** `TestDroppedAccountReleasesItsLocks`.

**Cost.** None.

# An interrupted repair never printed its losses

The operator tester, a model, found it on running nodes. After a kill during the final sync of `repair --peer`, no run named the lost commit.

**Cause.** The report went to a buffer that was flushed at exit, after the node had deleted its stored copy.

**Fix.** The command flushes the report before the node forgets it.

**Test.** `TestRepairKeepsItsReportUntilThatIsWritten`.

**Cost.** None.

# The repair of a format 1 log claimed no loss

The operator tester, a model, found it on running nodes. The record of a laptop's last unsent commit was damaged, and `repair` printed "No edit is lost".

**Cause.** Only the watermark names the commits at the end of a log, and format 1 has none.

**Fix.** The report of a log that was rolled back without a watermark says that other unsent commits may be lost.

**Test.** `TestLostEndOfALogWithoutWatermarkAdmitsUnknownLosses`.

**Cost.** It also says so if every commit was salvaged.

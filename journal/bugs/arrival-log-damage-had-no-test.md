# Damage to the arrival log had no test

**Found by** a reviewer, a model. A test of the commit log had failed when arrival records came to lie at its offset, and the offset was moved.

**Result.** `TestDamageToTheArrivalLogIsReportedAndLosesNothing` damages each block of those records. It found no fault. Damage to the last block refuses the start, any other fails only the reads of the past, and `repair` loses no row in either case.

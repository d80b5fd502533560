# A backup pinned a lazy value that it did not contain

**Found by** `TestFleetKeepsPromisesUnderFaults`, once: a restored server reported a missing value, and stayed unhealthy. `TestCopyHasNoPinOfAValueWrittenDuringIt` repeats it.

**Cause.** A backup copied the values and then listed the pins, so it had the pin and not the file of a value written in between.

**Fix.** It copies a pin only with its value, or if the source lacks that value too.

# An import rounded nanoseconds

**Found by** the second clients tester, a model.

**Symptom.** `2026-12-31 23:59:59.9999999` became the next year.

**Cause.** Exactness was tested after rounding to microseconds.

**Fix.** A seventh or later fractional digit other than 0 is refused.

**Test.** `TestRefusesWhatItWouldChangeOrSkip`.

**Cost.** None.

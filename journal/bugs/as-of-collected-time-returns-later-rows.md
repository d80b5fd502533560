# `AS OF` a collected time returned later rows

**Found by** the operator tester, a model. After one write under a clock that was a year behind, a time before the horizon returned rows that were written later.

**Cause.** The slow write's interval covered that time, and the record that made it ambiguous had been collected.

**Fix.** A time before the oldest record is refused whatever else matches. A collection or restart of the log keeps the highest time before a removed step back, and an interval that spans that time is refused up to it.

**Rejected.** Refusing every time up to that highest one: after one write under a clock in 2099, `AS OF` a time would never work again.

**Test.** `TestCollectedTimeStaysUnknownAfterWritesUnderASlowClock`.

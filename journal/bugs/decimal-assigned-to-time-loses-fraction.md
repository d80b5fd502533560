# A number assigned to `TIME(3)` lost its fraction

It was a lead of the clients tester, a model. `123456.789` was stored as `12:34:57.000`. While it was fixed, `20200101123456.5` turned out to become `112:34:56.500`.

**Cause.** The library rounds a `DECIMAL` to whole seconds, and wraps the hours of a large number.

**Fix.** A `DECIMAL` is converted through its text, also in a default or generated column. A number of eight or more digits is refused with error 1264; MariaDB takes the time of day of one that spells a date.

**Test.** `TestNumberAssignedToTimeKeepsFraction`.

**Cost.** A generated `TIME` column of a `DECIMAL` gains its fraction at the upgrade. Speed was not measured.

# A function in `VALUES` missed the earlier rows of its statement

**Found by** the statements tester, a model.

**Symptom.** A function that returns `MAX(number) + 1` gave every row of one `INSERT` or `LOAD DATA` the same number. A user variable that a trigger sets was stale too.

**Cause.** The library evaluates all tuples before the first write.

**Fix.** A list with a stored function or a user variable is evaluated row by row (`valueRows`).

**Test.** `TestValuesSeeTheEffectsOfEarlierRows`, `TestLoadDataMatchesMariaDB`.

**Cost.** None.

# A backfill of NULLs discarded a value that did not fit

The migrations tester, a model, found it. `'5 mg'` showed as NULL under `INT`, and `UPDATE ... WHERE dose IS NULL` closed its conflict, although nobody had listed it.

**Cause.** Any assignment replaced such a value. The intent oracle allowed that.

**Fix.** It stays, in an `update` conflict, and the allowance is gone.

**Cost.** Whoever corrects the cell with `UPDATE` must also resolve with `keep`.

**Test.** `testdata/backfills`.

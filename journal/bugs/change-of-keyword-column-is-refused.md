# `CHANGE name ...` was a syntax error

Found by the SQL tester, a model. `MODIFY` accepts such a column.

**Cause.** The parser takes no keyword there.

**Fix.** The name is quoted before parsing.

**Test.** `TestChangeTakesAColumnWhoseNameIsAKeyword`.

**Cost.** None.

# `INSERT ... SELECT` changes some values of a `DOUBLE(30,25)`

The SQL tester, a model, found it on running nodes: 192 of 3,000 values changed, and none in MySQL.

**Cause,** probably. The copy applies `roundFloat` again, which is not idempotent.

**Fix.** Rounding keeps a number that already has the column's scale, so it is idempotent for copies, dumps and updates alike. Such a literal is now stored exactly, where MySQL's rounding can move it.

**Test.** `TestCopyKeepsScaledDouble`.

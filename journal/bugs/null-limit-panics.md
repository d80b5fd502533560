# `LIMIT ?` with NULL failed with an internal error

The clients tester, a model, saw the recovered panic on a running node. `OFFSET` and a procedure's variable had it too. A negative limit of a `UNION` or
`UPDATE` selected no row without an error.

**Cause.** go-mysql-server's `validateOffsetAndLimit` and its iterators assume an integer. That rule also skips set operations and simple writes.

**Fix.** `normalizeLimitValues` replaces the rule. As for a parameter in MySQL 8.4, NULL is 0 and a negative value fails with error 1690.

**Cost.** A negative limit fails with error 1690 instead of 1105. So does a procedure's negative variable, which MySQL takes for no limit.

**Test.** `TestNullLimitIsZeroAndNegativeLimitFails`.

# `FOR SHARE` failed as a syntax error

The clients tester, a model, found it on a running node. MySQL 8 accepts the clause, and meshdb answered with error 1064.

**Cause.** The parser's grammar lacks the clause, and the list of refusals did not name it.

**Fix.** It fails with error 1235, which names `LOCK IN SHARE MODE`. The clause is still unsupported; the manual never promised it.

**Cost.** None.

**Test.** `TestForShareIsRefusedWithItsAlternative`.

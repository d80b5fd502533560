# Plain `EXPLAIN` broke PyMySQL's connection

Any `EXPLAIN SELECT` raised `invalid literal for int()`, and the connection's next statement failed too.

**Cause.** go-mysql-server's placeholder row has the text `NULL`, also in the integer column `rows`.

**Fix.** Those cells are NULL. The twelve columns stay, since applications read them by name; `EXPLAIN PLAN` has the plan.

**Test.** `TestExplainReturnsDecodableNumbers`.

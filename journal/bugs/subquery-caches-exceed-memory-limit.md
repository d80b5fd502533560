# Cached subqueries escaped the memory limit

The stress tester, a model, found it. A statement with 24 `IN` subqueries passed 3.5 GB, against a limit of 1 GiB.

**Cause.** A subquery's rows were charged only while they were read, but the plan keeps them, and their keys, for the rest of the statement.

**Fix.** Rows and keys stay charged until the subquery runs again or its statement ends, also one of a trigger or procedure.

**Test.** `TestSubqueryResultsStayCharged` in internal/sql/engine.

**Cost.** An `IN` subquery counts up to twice as much as before, so one near the limit can now be refused.

# A prepared statement returned other rows from its third execution

The clients tester, a model, found it on running nodes. `start_time >= ?` with a `DATETIME` parameter compared times twice, and then dates.

**Cause.** `restoreParameterTypes` read the roles of the template, which the plan cache changes when a column's type allows no reuse.

**Fix.** It reads the roles that the parser found.

**Cost.** One byte for each parameter of a template.

**Test.** `TestParameterHasOneTypeInEveryExecution`.

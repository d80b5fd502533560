# FOR UPDATE locked nothing in a write, SET or trigger

**Found by** the SQL tester and the fault tester, both models.

**Symptom.** `COMMIT` succeeded although a row that such a query had read was changed.

**Cause.** Only a top-level query was searched for the clause.

**Fix.** Every statement and every statement of a trigger is searched, also in the clauses that the binder hides.

**Failed attempts.** The first version missed a subquery in `HAVING`, which the binder moves to a field that the parser's walk omits.

**Test.** `TestNestedLockingReadLocksRows`.

**Cost.** Each write's syntax tree is walked once; not measured. A write with the clause locks every row that it reads, so it can lose more
races than in MySQL.

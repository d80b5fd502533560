# A `LATERAL` table in a subquery read wrong columns

**Found by** the statements tester, a model.

**Symptom.** If it contained a derived table or view, it gave NULL, another column's value or error 1105.

**Cause.** The library passes the joined row to each derived table inside a lateral one, and marks those so that their columns are numbered after it. It does not mark them in a subquery.

**Fix.** `extendLateralScope` marks them before a subquery's columns are numbered.

**Rejected.** Clearing the tables' visibility of the outer scope, which was already clear.

**Test.** `TestLateralTableInSubqueryReadsThroughDerivedTables`.

**Cost.** None.

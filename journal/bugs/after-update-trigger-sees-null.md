# An AFTER UPDATE trigger saw NULL beside a subquery on its table

**Found by** the SQL tester, a model.

**Symptom.** Audit rows got NULL or another column's value.

**Cause.** The subquery's copy of the table, which reads only some columns, was taken for the target.

**Fix.** [The target is found by its ID.](write-targets-same-named-table.md)

**Test.** `TestUpdateTriggerSeesRowBesideSubqueryOnItsTable`.

**Cost.** None of its own.

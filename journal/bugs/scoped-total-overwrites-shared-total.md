# A scoped node stores its scope's total for all nodes

**Found by** a reviewer, a model. A trigger's `COUNT(*)` on a laptop replaced a shared total, and `DELETE ... WHERE relative_id NOT IN (SELECT id FROM patients)` removed valid rows.

**Cause.** A scoped node checked the rows that a statement writes, but not those that it reads.

**Fix.** It records the partial tables below an aggregate, subquery, outer join or `EXCEPT`, and whether each scan of one finds all that a full node would. A write after an incomplete scan is refused, unless its table is partial and the scan follows owner keys.

**Rejected.** Refusing every write after a read of a partial table would stop a trigger that lowers a shared stock for each prescription.

**Failed attempt.** The first version refused a prescription whose trigger summed one patient's doses through another index, an audit row after a count that only the client got, and every variable after one held a total. The laptops tester, a model, found these. A total whose query names one owner now passes, a returned result is ignored, and variables are traced by name, also through calls.

**Open.** `EXECUTE ... USING` a variable with a total is not traced. Whether a full scan follows owner keys is judged by the columns that it reads. So a total over all patients that also reads the owner key can still be stored in a row of the scope. A total that a client reads and sends back is not traced.

**Test.** `TestWriteThatDependsOnOutsideRowsIsRefused`, `TestWriteThatDependsOnlyOnTheScopeGivesFullNodesResult`.

# A query that hid a conflict counted as its listing

**Found by** the merge tester, a model.

**Symptom.** After a query whose subquery, join, limit or aggregate removed the conflict, `keep` discarded a version that nobody had seen.

**Cause.** The scan recorded every row that it read.

**Fix.** The scan only collects candidates. One counts as shown when its ID or its detail is in a value that the statement returns, assigns
to a variable or passes to a procedure.

**Test.** `TestQueryListsOnlyTheConflictsThatItReturns`.

**Cost.** A query that returns neither the ID nor the whole detail is no listing. The values of a query of `mesh_conflicts` are searched for
IDs; not measured.

**Check by a new tester, a model.** `SELECT JSON_PRETTY(detail) ... WHERE id = ...` was no listing. If a query reads one conflict, a value
that names all of its commits now counts.

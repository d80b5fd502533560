# `LOAD DATA ... SET` read a column as its field's text

**Found by** the statements and operations testers, both models.

**Symptom.** `given > allowed` was true for 90 against 100, and `SET id = UUID(), link = id` stored two UUIDs.

**Cause.** A column's name was replaced by the field's literal, or by the earlier expression.

**Fix.** It is replaced by the value that the column stores (`planner.AssignedColumn`), as in `VALUES`. An earlier assignment is evaluated once.

**Rejected.** Leaving the name to the resolver of `VALUES`: `SET name = UPPER(name)` needs a field that is not inserted, and a view can rename the column.

The first fix evaluated the default of an unassigned column from the table's description, where it is unresolved, so the load failed with error 1105. The SQL tester, a model, found that. Such a name now goes to the resolver of `VALUES`.

**Test.** `TestLoadDataMatchesMariaDB`, `TestLoadDataSetReadsDefaults`.

**Cost.** None.

# An `UPDATE` with a false `LEFT JOIN` stored another column's value

The syntax tester, a model, found it on running nodes. A column of the right side read a column of the target instead of NULL. Format 2 has
it too.

**Cause.** The library replaces the right side of a constant false join by a table without column IDs.

**Fix.** In an `UPDATE`, such a condition is replaced by a false one that reads a column.

The first attempt missed a false inner join on the right side of a `LEFT JOIN`.

**Test.** `TestUpdateReadsNullFromFalseLeftJoin`.

**Cost.** Not measured.

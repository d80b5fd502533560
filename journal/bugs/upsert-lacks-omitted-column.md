# An upsert could not name a column that its `SELECT` omits

A review reported it, and a model confirmed it against MariaDB: `INSERT ... SELECT id, n FROM deliveries ON DUPLICATE KEY UPDATE n = spare` failed with error 1054.

**Cause.** The library's builder gives the assignments only the table's columns and the selected ones.

**Fix.** A name that the builder may not find is hidden from it. The binder resolves it to a column of the table, or else of the query's `FROM`, which it appends to the select list. After `SELECT DISTINCT` that is refused with error 1235.

Names inside a subquery have [a separate fix](upsert-subquery-takes-select-alias.md).

**Test.** `TestUpsertReadsColumnsThatItsSelectOmits`, and `TestUpsertNeedsSelectForOmittedColumnOfItsTable` for the privileges.

**Cost.** Not measured.

# `JSON_SET` corrupted a document

Found by the clients tester, a model. `'$.doses[2].amount'` appended a bare number to a shorter array.

**Cause.** The library ignores the rest of a path after an index that does not exist.

**Fix.** The six functions that change a document use our paths. Passing only the last leg to the library was tried first; it mishandled `[last]` and escapes. The SQL tester, a model, then showed that the typed arrays of `ST_AsGeoJSON` passed for scalars; the copy now converts them. 6,000 random calls agree with MySQL 8.4 or MariaDB.

**Test.** `TestMutationNeedsTheParentOfItsPath`.

**Cost.** A generated column with such a call can change its value at the upgrade.

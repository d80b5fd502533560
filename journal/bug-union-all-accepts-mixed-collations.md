# `UNION ALL` accepted mixed collations

The manual listed it as a difference. The result had the first column's collation, so that a condition on it depended on the order of the queries. MariaDB fails.

**Cause.** Only the set operations that compare rows were checked.

**Fix.** All are checked.

**Test.** `TestMixedCollationsAreRefusedWhereCompared`.

**Cost.** Such a query or view needs `COLLATE`.

# A derived table's digest kept its collation in most operators

Found by a developer, a model, in a comparison with MariaDB. On a `utf8mb4_bin` connection, `hashed IN (digest, 'x')` was case-sensitive for a case-insensitive `digest`, if `hashed` was a derived table's `MD5`.
So were 19 other forms, such as `BETWEEN`, `CASE` and `LOCATE`.

**Cause.** Such a column was made coercible only as a whole operand of one comparison or `LIKE`.

**Fix.** It is marked as coercible wherever it is an operand, and the one function that derives collations reads the mark. So is any expression of literals, which the SQL tester, a model, showed to be missing.
The first version left the mark in aligned comparisons, which made `NOT EXISTS` compare each pair of rows. A `BETWEEN` in a
condition was aligned before the types of derived columns were known; it now waits for them.

**Test.** `TestDerivedDigestTakesTheCollationOfAColumnInEachOperator`.

**Cost.** None was seen in nine joins and subqueries of 20,000 rows. In a query with a derived table, `NOT BETWEEN` uses no index.

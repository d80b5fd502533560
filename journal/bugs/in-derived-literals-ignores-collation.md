# `IN` of a derived table's literals ignored the column's collation

Found by the SQL tester, a model. A deletion missed rows.

**Cause.** The subquery became a join, whose equality is not aligned.

**Fix.** It stays a subquery.

**Test.** `TestDerivedDigestTakesTheCollationOfAColumnInEachOperator`.

**Cost.** No index of the collated column serves that list; not measured.

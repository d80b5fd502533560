# `LIKE` ignored a column's collation on a `utf8mb3` connection

A tester, a model, found it on running nodes, with a view's digest inside the pattern.

**Cause, fix and cost.** Those of [the digest in other operators](derived-digest-in-list-keeps-collation.md).

**Test.** `TestDerivedDigestTakesTheCollationOfAColumnInEachOperator`.

# `UNION ALL` accepted mixed collations

The manual listed it as a difference. The result had the first column's collation, so that a condition on it depended on the order of the queries. MariaDB fails.

**Cause.** Only the set operations that compare rows were checked.

**Failed attempt.** Checking `UNION ALL` too refused [valid queries](union-all-ignores-collate-of-other-branch.md) and existing views, which was worse. It was undone.

**Fix.** It has the check of `UNION`, unless another query of the chain has `COLLATE` or the statement reads a view with a `UNION`. The plan of a subquery does not say whether it came from a view.

**Test.** `TestUnionAllRefusesMixedCollations`.

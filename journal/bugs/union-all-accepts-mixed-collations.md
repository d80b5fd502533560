# `UNION ALL` accepted mixed collations

The manual listed it as a difference. The result had the first column's collation, so that a condition on it depended on the order of the queries. MariaDB fails.

**Cause.** Only the set operations that compare rows were checked.

**Failed attempt.** Checking `UNION ALL` too refused [valid queries](union-all-ignores-collate-of-other-branch.md) and existing views, which was worse. It is undone, and the bug is open. A fix must derive one collation from all queries of a chain, and exempt existing views.

**Test.** `test/knownbugs/testdata/union_all_accepts_mixed_collations.py`, which is expected to fail.

A reviewer, a model, who did not write the change, confirmed the removal of `UNION ALL` from `TestMixedCollationsAreRefusedWhereCompared`, because the check
that it tested is undone, and the script demands the same error 1267.

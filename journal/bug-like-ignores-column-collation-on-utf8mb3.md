# `LIKE` ignores a column's collation on a `utf8mb3` connection (open)

A tester, a model, found it on running nodes, with a view's digest inside the pattern.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** `like_ignores_column_collation_on_utf8mb3.py`, expected to fail.

# `UNION ALL` refused a view's `HEX` column

Found by the tester of the last fixes, a model. A column and a view's `HEX` of that column failed with error 1267.

**Cause.** The new check of `UNION ALL` took the view's column for a stored one, which is not coercible.

**Fix.** [The check is undone](union-all-ignores-collate-of-other-branch.md). The column is coercible too, so that `UNION` accepts it.

**Test.** `TestDigestsHaveTheCollationOfTheConnection`.

**Cost.** None.

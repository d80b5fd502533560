# The change feed wrote a `TIME(3)` unlike `SELECT`

**Found by** the `values` tester, a model. It gave `00:00:00` or six fractional digits, so a copy with such a key did not find its rows.

**Cause.** Only `DATETIME` and `TIMESTAMP` were formatted with their column's precision.

**Fix.** `TIME` is too, in the feed, the history and conflicts.

**Test.** `TestTimeHasItsPrecisionInJSON`.

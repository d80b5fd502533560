# FOUND_ROWS() omitted the OFFSET

The review tester, a model, found it. Every page but the first had a wrong total.

The library counts above the offset. Its `LIMIT` is replaced for such a query, and `SQL_CALC_FOUND_ROWS` in a `UNION` with `LIMIT` is refused.

`TestFoundRowsCountsSkippedRows` shows it. No cost was measured.

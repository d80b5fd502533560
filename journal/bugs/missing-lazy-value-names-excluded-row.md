# The error for a missing lazy value named a row that a view excludes

**Found by** the privileges tester, a model.

**Symptom.** On an offline laptop, a condition on a view's lazy column failed, and the error had the key of a row that the view excludes.

**Cause.** The planner took a comparison of a lazy column for leakproof, and a scan loaded every tested column before it tested any.

**Fix.** A query's condition on a lazy column stays outside the view. A scan first tests the conjuncts that read no lazy column, which covers writes and the view's own condition.
The error names the row, column and size only to a client that can select from the table.

**Test.** `TestViewNeedsNoLazyValueOfAnExcludedRow`, `missing_lazy_value_error_names_excluded_row.py`.

**Cost.** A write through a view that filters by a join or subquery can still need the value of an excluded row. It then fails without naming it.

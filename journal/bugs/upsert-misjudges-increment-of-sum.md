# An upsert of an added sum column was doubled, or conflicted needlessly

The clients tester, a model, found both. A total from a derived table or view that joined the target and had the column's name counted as an increment, so two nodes' equal backfills doubled it without a conflict.
An increment that read the cell in a subquery, a `WITH` or a `UNION` counted as a backfill, and conflicted.

**Cause.** The rule matched names: any field with the column's name, anywhere in the select list, from a source that read the target anywhere.

**Fix.** `columnTracer` follows the assigned value through the plan to the stored column. Where it cannot, the write is a backfill, which conflicts instead of doubling.

**Cost.** A `UNION` that reads the column on only one side conflicts, since its other rows can be totals.

**Tests.** `TestUpsertOfAddedSumColumnAddsOnlyIncrements`, `fixed/upsert_from_derived_total_doubles_sum.py` and `fixed/upsert_increment_through_subquery_conflicts.py`.

**Regression.** The statements tester, a model, found that `IF(s.quantity = 0, SUM(d.amount), 0)` in a derived table was now doubled: any child of an expression counted as an operand. Outside a derived table it always
had been, as had `IF(q = 0, VALUES(q), q)`, `GREATEST(q, VALUES(q))` and a window that is ordered by the column. The value now passes only through arithmetic, conversions, rounding and numeric aggregates, and through a
choice whose alternatives all have it or are 0 or NULL. The cost is a conflict for an increment through any other function, a window, or a choice such as `LEAST(q + n, 100)`. Arithmetic that cancels the column, such as
`q + (total - q)`, is still an increment. The same test and `fixed/guarded_upsert_from_derived_table_doubles_sum.py` show it.

**Open.** Two nodes that fill the column by such cancelling arithmetic double it without a conflict (`open/backfills/upsert_that_cancels_column_doubles_sum.py`). There was no time for a fix.

**Open.** A tester of that fix, a model, showed its cost for `COALESCE(q + VALUES(q), VALUES(q))`, `IF(q IS NULL, ...)` and a stored function (`open/sum_upserts`). The fix stays, since a conflict keeps both values and a doubled sum is silent.
There was no time to attempt an exemption.

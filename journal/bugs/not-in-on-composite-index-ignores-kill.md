# Planning many index ranges ignored `KILL`

The access tester, a model, found it. Two `IN` lists and a `NOT IN` on one index planned for minutes, and so did an `OR` of `BETWEEN`s on several columns, and a list of 20,000 values beside another condition.

**Cause.** go-mysql-server removes the overlaps of ranges in quadratic time or worse, and never checks its context. It also failed with "overlapping ranges" on some such conditions.

**Fix.** The planner shows it at most 8,192 ranges, and at most 16 of an `OR` whose alternatives can overlap in several columns. A longer list of integers or strings uses the index through meshdb's own lookup.

**Test.** `TestIndexRangesOfConditionsAreBounded` in internal/sql/engine.

**Cost.** A list of more than 8,192 values of another type scans the table.

**Cancelling the loop.** 8,000 values for a `DECIMAL` still planned for 16 to 19 s on a busy machine. The loop calls only the `Compare` of the bounds' type, with the context. The library's
builder of ranges now gets types that check it; its other callers test for concrete types, so the index tells them apart by the call stack. `TestCancellationEndsComparisonOfIndexRanges` covers eight types.

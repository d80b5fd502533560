# Planning many index ranges ignored `KILL`

The access tester, a model, found it. Two `IN` lists and a `NOT IN` on one index planned for minutes, and so did an `OR` of `BETWEEN`s on several columns, and a list of 20,000 values beside another condition.

**Cause.** go-mysql-server removes the overlaps of ranges in quadratic time or worse, and never checks its context. It also failed with "overlapping ranges" on some such conditions.

**Fix.** The planner shows it at most 8,192 ranges, and at most 16 of an `OR` whose alternatives can overlap in several columns. A longer list of integers or strings uses the index through meshdb's own lookup. The library's loop still cannot be cancelled: 8,000 values took 2 to 5 s.

**Test.** `TestIndexRangesOfConditionsAreBounded` in internal/sql/engine.

**Cost.** A list of more than 8,192 values of another type scans the table.

**Still open.** On a busy machine, 8,000 integers or strings planned in 0.1 s or less through meshdb's own lookup, and 8,000 values for a `DECIMAL` in 16 to 19 s. The loop calls only the
column type's `Compare`, and a wrapper that checks the context would fail the library's tests for its concrete types. A lower bound on the list would scan the table for
a few thousand binary keys. Neither was built.

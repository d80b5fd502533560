# Planning `NOT IN` on a composite index exhausted memory

The access tester, a model, found it. Three `NOT IN` lists of 250 values took the node past 2.5 GB on an empty table.

**Cause.** go-mysql-server multiplies the ranges of a conjunction's terms. The planner bounded that product, but counted only `IN` lists.

**Fix.** It now counts the ranges of `NOT IN`, `<>`, `OR` and nested terms too, and leaves the excess to the filter. The lookup for an `OR` across indexes, which kept a key for each alternative that finds a row, now scans the table beyond 262,144 keys.

**Test.** `TestIndexRangesOfConditionsAreBounded` in internal/sql/engine.

**Cost.** Such conditions narrow the scan less.

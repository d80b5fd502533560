# An update through a table alias lost a decrement

The model that fixed [optimistic locking](optimistic-locking-loses-decrement.md) found it with that fix's test. Two nodes each ran `UPDATE t AS a
SET a.n = a.n - 1 WHERE a.id = 1`, and no conflict opened.

**Cause.** The plan of an index lookup has no alias node, so the search for the assigned table by name found none, and the write did not count as
computed.

**Fix.** A lookup is also matched by the table ID of the assigned column.

**Test.** `TestEqualWritesConflictOnlyIfComputedFromTheCell` in `internal/sql/engine`.

**Cost.** None known.

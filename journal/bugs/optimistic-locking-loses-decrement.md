# Optimistic locking lost a decrement

A tester, a model, reported it as a lead. Two nodes each ran `UPDATE t SET n = 9 WHERE id = 1 AND n = 10`, and no conflict opened.

**Cause.** A constant counted as computed only after a `SELECT` on the same connection, which an application with a connection pool does not
guarantee.

**Fix.** A number counts as computed if the condition of its `UPDATE` reads it and a unique key of the row. Counting it without the key was rejected:
`SET n = 9 WHERE n = 10` recodes values, and running that on two nodes loses nothing.

**Test.** `TestOptimisticLockingConflictsOnEqualNumbers` in `internal/sql/engine`.

**Cost.** Two nodes that make one change of a numeric status in this way get a conflict between equal values. Each `UPDATE` of a number inspects its
plan once more; not measured.

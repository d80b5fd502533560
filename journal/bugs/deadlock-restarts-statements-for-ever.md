# A deadlock restarts two statements for ever

**Found by** the tester of locks, a model, in the fix of [guards on another table](guards-on-another-table-both-pass.md). Two transactions had read an index range under shared locks, and both moved one row into it.
Neither returned, no timeout fired, and a core was busy.

**Cause.** A deadlock's victim releases the locks of its running statement and restarts, if that ends the cycle. Here the other statement then took the row and needed the range, which formed the same cycle reversed.

**Fix.** A statement restarts so at most 100 times, and then gets error 1213. No manager can foresee which lock the other statement needs next.

**Cost.** Such a deadlock ends after 200 restarts instead of at once.

**Tests.** `TestStatementsDoNotYieldToEachOtherForEver`; the script `deadlock_restarts_statements_forever`.

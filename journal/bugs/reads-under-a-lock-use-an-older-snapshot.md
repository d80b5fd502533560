# Reads under a lock used an older snapshot

The statements tester, a model, gave two patients one bed: each session locked the ward `FOR UPDATE`, and then counted its admissions. The count was also old in a trigger,
and after an earlier write without any wait. An `UPDATE` with a join, a subquery or an `OR` across indexes, `INSERT ... SELECT` and `SKIP LOCKED` missed committed rows.

**Cause.** Only a scan that took locks was compared with the latest rows, and the parts of an `OR` were read before the locks were chosen. The snapshot dated from the first use of a table.

**Fix.** A write or locking read records its other scans, and checks them when it ends if its snapshot is older than the statement or than one of its new locks.
The snapshot of a transaction's queries starts at the first query without locks, and again after a wait. The parts of an `OR` lock their ranges.

**Rejected.** Checking every scan against the latest rows would restart a long `INSERT ... SELECT` for as long as its table changes; a restart that takes no new lock
is therefore not checked. Failing the first query whenever the snapshot cannot move would fail a count of rows that the transaction has just copied from a busy table.
Such a query runs on the old snapshot, and gets error 1213 only if its own rows differ. So does one beside another session's `LOCK TABLES`: the first version of this fix
moved its snapshot to that session's partial work.

**Cost.** More restarts and errors 1213. A write with a join or subquery reads its ranges twice more if anybody has committed meanwhile.

**Tests.** `current_reads_test.go` in internal/sql/engine. `TestInterleavedTransactionsMatchMariaDB` failed at its first seed before the fix, and passes 400.

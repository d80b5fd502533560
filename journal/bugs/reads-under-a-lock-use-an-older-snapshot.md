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

**Regressions.** The SQL tester, a model, found that the first version failed ordinary work with error 1213 beside one steady writer: 95 of 102 transactions of inserts whose trigger looks up a busy row,
and most reports into a temporary table. One write's read forbade the move that the next one demanded. In the second version a write's changed read let the snapshot move, and failed only a later change or lock of those rows.
Dropping such reads altogether would let a transaction delete a row that it has not archived. A write to temporary tables reads like a query, a query without any row lock is never checked,
and the rows of an import count as one statement.

That second version recorded a payment twice, and was [replaced](snapshot-moves-past-read-of-a-write.md).

**Cost.** More restarts and errors 1213. A write with a join or subquery reads its ranges twice more if anybody has committed meanwhile.
In 8 s beside one steady writer, a transaction that counts one busy table and then writes with a subquery on another got 1213 in 234 of 274 runs; format 4, which stored the old value, in 1 of 176.
That is [now avoided](write-after-outdated-query-gets-1213.md). The shapes with a lookup trigger, a temporary table and `INSERT ... SELECT` had no error.

**Tests.** `current_reads_test.go` in internal/sql/engine. `TestInterleavedTransactionsMatchMariaDB` failed at its first seed before the fix, and passes 400.

# Two transactions passed a guard on another table

**Found by** a tester, a model. The errors 1213 below were a cost of [an earlier fix](snapshot-moves-past-read-of-a-write.md).

**Symptom.** Two open transactions each found no marker for an item, paid it, and inserted a marker with a generated key. Both committed.
Also, a transaction of inserts whose trigger looks up busy rows got error 1213.

**Cause.** A write's joins, subqueries, triggers and functions locked only an `INSERT`'s own table. Rules about the shape of later statements stood in for the missing locks.

**Fix.** As in InnoDB, those reads, the write's inputs, take shared locks under `REPEATABLE READ`, and each range is compared with the latest view once it is locked.
The tables that a joined `UPDATE` or `DELETE` changes are locked exclusively. Inputs in another store are not locked, so a branch blocks nobody.
Sync still ignores locks, so the snapshot never moves past a changed input. One exemption remains: a read that equals an earlier write's in keys, rows and columns gets the same result.

The new locks needed three changes of the lock manager:

- A shared request queues behind an exclusive one even if its owner has locks, unless that would close a cycle. Overlapping lookups would otherwise starve an update.
- A trigger that reads a row and then updates it, or sums the table of its own insert, deadlocks with its twin, in InnoDB too. Such transactions got 1213 in 2 and 5% of runs, and in none before.
  So a victim now releases only the locks of its running statement if that ends the cycle, and the statement runs again.
- A range whose lock timed out no longer counts as read. The repeated statement got 1213.

**Failed attempts.** Choosing the victim with the fewest locks starved it. With the latest statement as the victim, 32 clients of one row committed 35 transactions in 4 s, since each victim came back at once.
A victim now first waits for the lock that it lacked: 1,255, against 1,137 without input locks.

**Rejected.** Reading the old snapshot whenever only sync has changed a range: a guard would miss a payment that other clients already see.
Moving past an input that sync has changed: the commit would descend from an edit that its copy lacks.

**Cost.** Commits and errors 1213 in 4 s, with six clients and 20 drugs, side by side on a busy machine. The writer updates one drug in each commit.

| Workload | Before | With locks |
|---|---|---|
| An autocommit insert with a lookup trigger; the writer | 3,939; 773 | 3,897; 753 |
| Ten such inserts; the writer | 874 and 220 errors; 1,099 | 989 and none; 370 |
| The same, with the writer on another node | 1,056 and 179 errors | 1,066 and 188 errors |
| One such insert, then an update of the drug | 5,127 and 984 errors | 5,888 and 271 errors |
| An insert whose trigger recounts its table | 3,751 | 3,575 |
| An insert whose triggers check and decrement the stock | 3,163 | 3,078 |
| `INSERT ... SELECT SUM` of all drugs; the writer | 3,018; 1,174 | 2,340; 543 |

A write whose source changes between its snapshot and its lock runs twice. A lookup by a secondary index no longer falls back to a table scan in a write.

**Test.** `write_inputs_test.go` in internal/sql/engine, `manager_test.go` in internal/sql/rowlock, and against MariaDB the `inputPairs` of `TestRowLocksMatchMariaDB` and the markers of `TestInterleavedPaymentsPayOnce`.

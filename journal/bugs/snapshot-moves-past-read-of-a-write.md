# A payment was recorded twice after the snapshot moved

**Found by** two testers, both models; the console tester's four shapes followed a first fix. Format 4 had none.

**Symptom.** Two transactions copied an unpaid item to a ledger, and then marked or deleted it. Both committed. Under load, 40 items gave up to 130 payments.

**Cause.** The snapshot could move past a change of rows that an earlier write had read. The transaction's first half then preceded the other's commit, and its second half followed it.

**Failed attempt.** Failing each later change, lock or search of those rows. It missed a cascade, an ignored duplicate, an `INSERT ... SELECT` that selects nothing, and an insert that preceded the move.
A list of such statements cannot be complete: an `INSERT ... SELECT` that finds nothing left to record reads exactly like a second harmless lookup.

**Fix.** The snapshot never moves past such a change. A later write that reads the same keys again stays on the snapshot, which gives the result of InnoDB, where shared locks delay the change.
That exemption ends at a new lock on existing rows or a `GET_LOCK`, and the transaction may not write that table. Any other outdated read gets error 1213.

**Regression.** The exemption first covered the whole table, which saved the errors below. A third tester, a model, then paid an item twice: a changed read of one item excused the outdated guard of another (`TestGuardNeverMissesAnEarlierCommit`).

It also covered queries, until seed 10045 of the comparison with MariaDB showed a count that missed a commit after a joined `UPDATE` (`TestFirstQueryAfterJoinedUpdateMissesNoCommit`).
In a transaction that has locked no existing row, queries still read the snapshot of the write.

**Rejected.** Shared locks on every read of a write: a copy in a transaction would stop all writers of its source, and sync takes no locks.

**Test.** `TestInterleavedPaymentsPayOnce` (random schedules, also on MariaDB), `TestConcurrentTransactionsPayOnce`, `TestLockEndsTheRepetitionOfAnOutdatedRead`, `TestWriteThatFindsNoRowFailsInAnOutdatedRead`, and the scripts `outdated_*.py`.

**Cost.** A transaction whose writes look up several busy rows gets error 1213 once an earlier one has changed and a new one is outdated. Beside one steady writer of 20 rows, 50 inserts with a trigger that looks
those up failed in 66 of 80 runs; format 4, which used old values, in none. `READ COMMITTED` avoids that.

**Later.** The shared locks were [built after all](guards-on-another-table-both-pass.md), and replaced the exemption.

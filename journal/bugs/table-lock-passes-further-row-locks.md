# LOCK TABLES passed further row locks, and failed autocommit statements

The clients tester, a model, found three faults of the [guard against table locks](table-lock-passes-open-guard.md).

| Symptom | Cause | Fix |
|---|---|---|
| A transaction and a holder each deleted a range and inserted into it, and both rows stayed | The search of an `UPDATE` or `DELETE` recorded no guard | It does in a transaction, if it holds its range |
| The holder's trigger inserted into a range that was locked `FOR UPDATE` | Only the tables that `LOCK TABLES` named failed a guard | Each table that a holder commits to does |
| 1 to 10% of autocommit `INSERT ... SELECT` got 1213 beside locks on the source | Their retries locked only the written tables, and then could not wait for the source | They also lock the tables that failed them |

**Cost.** More transactions get 1213 at `COMMIT` beside `LOCK TABLES ... WRITE`, also if the holder changed other rows.

**Not covered.** A trigger's table is not locked, as it is in MySQL. A transaction that commits while the holder's statement runs is a race that no test covers.

**Tests.** `TestWriteUnderTableLockFailsTransactionThatLockedItsRange`, `TestAutocommitStatementOutlastsTableLocksOnItsSource`, and in `fixed`: `table_lock_passes_range_lock_of_delete.py`, `trigger_of_table_lock_holder_passes_for_update.py`.

**Regression.** The statements tester, a model, found that an `UPDATE` of one existing row by its primary key recorded a guard too, and failed for a holder's write of any other row. The guard is now recorded with the range
lock, and not for such a row, whose write the commit checks. `TestWriteUnderTableLockFailsUpdateByKeyOnlyForItsRow` and `fixed/table_lock_fails_update_of_other_row.py` show it.

**Open.** A tester of that fix, a model, found that a `DELETE` of one absent key still records a guard for the whole table, and so gets 1213 for a holder's write of any row (`open/table_locks`). The guard stays, since a transaction can retry,
and without it the holder could insert that key. There was no time to attempt a guard for single keys.

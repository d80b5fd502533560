# Row locks that wait

## Problem

Transactions were optimistic. Of 200 transactions of four connections that read a counter `FOR UPDATE` and incremented it, 136 to 141 failed at `COMMIT`.
InnoDB fails none, so applications do not retry there. Sync must still never wait, and a transaction must still read one snapshot.

## Options

| Option | Result |
|---|---|
| Lock, and keep the snapshot, as PostgreSQL's `REPEATABLE READ` does | Not built: each waiter fails after its wait. |
| Read the latest row under the lock and the snapshot elsewhere, as InnoDB does | Not built: it mixes snapshots, and a commit's operations are a difference against one. |
| **Lock, undo the statement, and move the whole transaction to the latest snapshot** | 0 of 200 fail. It needs a read set. |

The commit validates as before, so a missing lock costs an error 1213 and never a lost update. That let sync, reverts and `LOCK TABLES` ignore row locks.
The last must: a holder of row locks waits for table locks at its commit.

- **Ranges, not records and gaps.** A scan locks exactly the keys that it has passed, as one interval. Two locking reads of an absent key exclude each other, where InnoDB lets
  both pass and then deadlocks their inserts.
- **A child shares its parent's referenced value, not the row.** So "insert a child, then update the parent's counter" does not deadlock.
- **Waits that keep nothing** serve a duplicate key, a parent and `READ COMMITTED`'s ranges. A kept shared lock would deadlock two upserts.
- **Memory.** Filling the gaps between keys would make two bulk inserts with interleaved unique values deadlock. So keys stay exact as hashes up to 400,000 in an index.
- **The read set has columns**, and the rows that passed a scan's condition. Checking it reads its ranges in both snapshots. Above 8,192 reads it keeps one range for each index.
- **`READ COMMITTED`** advances before each statement, and sync can have changed a written row. Checking the write set each time is quadratic, so the store keeps the row keys of its last
  256 small writes.
- **A long statement finishes on stale rows** before it restarts. It then holds all its locks; stopping at the first stale row would restart it once for each.

## Cost

Server CPU seconds of three runs each, on a busy machine, with one client. Each pair ran side by side.

| Workload | Before | With locks |
|---|---|---|
| 3,000 autocommit inserts with a unique and a foreign key | 2.53, 2.37, 2.27 | 2.52, 2.33, 2.41 |
| 3,000 transactions of a read and an update | 3.47, 3.41, 3.08 | 3.48, 3.15, 3.18 |
| A transaction inserts 1,000,000 rows with a unique key | 28.6, 27.6, 24.5 | 30.4, 31.2, 26.8 |
| A transaction updates them | 14.1, 14.2, 12.2 | 20.1, 17.9, 17.2 |
| Peak resident MB | 390, 375, 393 | 398, 410, 418 |

The update locked and checked each row twice, and took a view without new writes for a later one. With both fixed, in one step, it takes 14.1, 15.0, 13.3 against 14.1, 14.0, 13.0.
In that series the autocommit inserts took 2.27, 2.39, 2.65 against 2.11, 2.20, 2.29, and the transactions 3.07, 3.99, 3.96 against 3.65, 3.68, 3.75. So this machine
cannot exclude a cost of 10% for small commits. The large insert costs 6 to 14% more in each pair.
`BenchmarkStatement` with one client, side by side: an insert has 464 allocations instead of 447 and an update 419 instead of 404, and each takes 1 to 3% longer.

## Checks

`TestRowLocksMatchMariaDB` runs 56 pairs of statements under two isolation levels, with a commit and a rollback of the holder. All results and final rows are equal. In two pairs only MariaDB waits.
`TestConcurrentTransactionsKeepInvariants` allows no error in eight sessions of transfers, `MAX(id) + 1`, upserts, a job queue and triggers.
One of its first 40 seeds deadlocked two upserts: one had kept the lock of a value that it took for absent, and the other held the row and checked the value again.
A taken value is now awaited only through its row. Also, a victim whose locks all belong to its running statement releases them and restarts without an error.

## Open

- A row that was read without a lock and then changed gives 1213 at its update, where InnoDB overwrites it. That is the price of one snapshot.
- A read of a system table pins the snapshot, so any later stale row gives 1213.

# LOCK TABLES

## Problem

Loading a dump printed "table is not lockable" for each table. The statement did nothing else, so `mysqldump`, which takes
READ locks by default, read each table from another snapshot.

## Options

| Option | Why not |
|---|---|
| Real locks on the node | They cannot exclude another node's writers, and sync must never wait for a client. |
| Refuse the statement | Every default dump would fail to load. |
| Ignore it silently | An application that reads and then writes under the lock would lose updates without a sign. |
| Make a WRITE lock a transaction | An OK under the lock would no longer mean that the write is durable. |

## Decision

READ locks start a read-only transaction, which is the consistency that they are taken for. A WRITE lock first took nothing
and only warned, so two clients allocated one number. It is now a real lock on the node, which sync does not take.

The locks began in the SQL backend, where schema changes, reverts and merges passed them. They now belong to the store's options, so
the HTTP API meets them too, and they outlast an idle branch's store. A revert learns its tables under the merge lock, where a wait
would stop sync. So it tries their locks, and on failure releases the merge lock, waits, and plans again while it holds them.
Releasing them before that attempt would starve it among clients that lock in turn. A refresh takes no table lock: the holder's next
statement waits for the reserved branch, which would be a deadlock.

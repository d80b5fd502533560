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

READ locks start a read-only transaction, which is the consistency that they are taken for. A WRITE lock takes nothing and
warns on a query under it: a dump only writes, and a client that relies on exclusion reads first.

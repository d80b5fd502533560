# Storage engine: Pebble, not SQLite

## Problem

A returning laptop applies 1,000,000 operations to 3,000,000 rows. The keys are mostly random UUIDs, and 130
secondary indexes follow the rows. At the same time its server must acknowledge 300 edits/s. Whatever stores the
rows decides whether that takes seconds or minutes.

## Options

Two prototypes were measured before the product was written, each on 4 cores of a shared virtual machine, where
repeats varied by 30%.

| Option | 1,000,000 operations | Local writers meanwhile |
|---|---|---|
| Plain SQLite, sorted net changes, no versions, no checks | 12–17 s | blocked: one writer |
| SQLite with a version record per row (different data) | 30 s | p99 8 ms only when the merge is cut into 5 ms slices |
| The same, split over four files | 9 s | no foreign keys or atomic commit across files |
| Pebble, one write batch | 2.1 s | p99 380–460 ms |
| Pebble, sorted tables ingested | 1.9 s | p99 7–28 ms |

SQLite lost on page traffic. A random key dirties a 4 KiB page in the table and in each index, so 50,000 operations
wrote 490 MB of WAL, about 10 KB each. No driver changed that: six were within 25% of C. An LSM tree writes each changed
key once, in order, and its reads can be sorted and spread over cores. It pays later, in compactions, which run
behind the user's back.

SQLite would have given a mature SQL engine for free. It would also have needed tricks to hold duplicate UNIQUE values,
which a merge must keep, and a branch would be a 1–2 s file copy instead of a 10 ms checkpoint.

## Decision

Pebble holds rows, indexes, conflicts and the log. go-mysql-server supplies SQL. Large merges ingest tables; small
ones write a batch. Blocks are uncompressed: Snappy saved 7% of the disk and zstd 18%, but zstd tripled the merge.
Compactions triggered by reads and by tombstone density are off, because ordered seeks and index updates set both off
after every large merge (625 MB rewritten in the prototype).

## A wrong guess

The first store had a 32 MiB block cache and a 16 MiB memtable, as the prototype did. Pebble charges the current and
the recycled memtable to the cache, so once the memtable had grown, the cache held nothing. The cache is now sized
on top of the memtables.

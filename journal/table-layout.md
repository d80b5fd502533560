# The size of tables

## Problem

3,000,000 rows took 716 MB, against a target of 400. On a disk of 125 MiB/s, a cold return spends its time reading and writing those bytes.

## Where the bytes are

`experiments/table-layout` rewrites each kind of key of the `meshbench return` laptop. Sizes are exact; times are from one run on a loaded machine.

| Keys | Entries | Blocks | Uncompressed | MinLZ | zstd 1 |
|---|---|---|---|---|---|
| Rows | 3,020,676 | 16 KiB | 422 MB; scan 0.15 s | 290 MB; 0.46 s | 259 MB; 0.50 s |
| | | 4 KiB | 431 MB; 0.27 s | 314 MB; 0.56 s | 297 MB; 0.52 s |
| Indexes | 6,399,379 | 16 KiB | 188 MB | 175 MB | 172 MB |
| Log | | | 114 MB, already compressed | | |

Writing the rows took 1.1, 1.7 and 2.4 s. An index entry is mostly two random UUIDs, which nothing compresses.

**No block format reaches 400 MB**: the best column adds up to 545. The rest would need index entries that hold a prefix of the primary key,
which ends covering scans, and a log that does not repeat an import's values. Neither was built.

## What each change gained

| Change | Laptop's directory | Cost |
|---|---|---|
| Format 1 | 717 MiB | |
| Runs of columns in a row, with Bloom filters added | 697 MiB | none seen |
| MinLZ for every table | 571 MiB | 0.4 CPU s to compress and 0.3 to decompress in a return: 2.28 to 2.46 s, against 2.01 to 2.23 for format 1 in turn |
| MinLZ, except for the tables of a merge from peers (chosen) | 571 MiB | the 0.3 CPU s; a return writes 230 MB instead of 179 |

A merge's tables are on the critical path, and a later compaction compresses them. A run is marked by a free bit, so rows of format 1 need no migration.
zstd would save 31 MB more, but writes 45% slower, and builds without cgo use another implementation that was not measured.

## Wrong guesses

- We expected each row to repeat its UUID key in the presence value. That happens only under a case-insensitive collation, which is not the default.
- We expected 4 KiB blocks to make a cold server's 50,000 lookups cheap. By calculation they cut its reads to about 250 MB, but take 35,000 operations: 12 s on a disk
  with 3,000 a second, where reading every row in order takes 3 s. On such a disk only density helps.

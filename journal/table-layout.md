# The size of tables

## Problem

3,000,000 rows took 716 MB, against a target of 400. On a disk of 125 MiB/s, a cold return spends its time reading and writing those bytes.

## Where the bytes are

`experiments/table-layout` rewrites each kind of key of the `meshbench return` laptop. Sizes are exact; times are from one run on a loaded machine.

| Keys | Entries | Blocks | Uncompressed | MinLZ | zstd 1 where it gains a fifth |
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

## Other encodings

The same program rewrites each entry to the size that a candidate encoding would give it. Each row of the table is that change alone, in MB, with 16 KiB blocks.
The tables already use Pebble's columnar blocks.

| Keys | Encoding | Uncompressed | MinLZ | MinLZ level 2 | zstd 1 |
|---|---|---|---|---|---|
| Rows | Current | 397 | **279** | 263 | 225 |
| | UUID keys of 17 bytes instead of 23 | 386 | 267 | 251 | 217 |
| | Floats as scaled integers | 391 | 277 | 260 | 222 |
| | No stamps or column numbers at all | 327 | 282 | 259 | 220 |
| | That, and no type tags | 306 | 271 | 249 | 213 |
| | All of those | 290 | 253 | 233 | 202 |
| Indexes | Current | 188 | **175** | 173 | 152 |
| | UUID keys of 17 bytes | 146 | 141 | 140 | 130 |
| | Only 32 bits of a UUID primary key | 115 | 105 | 102 | 76 |

The log adds 112 MB, nearly all of it the imports. **None of these was adopted, and the directory stays at 567 MiB.**

| Option | Saves | Why not |
|---|---|---|
| A new row encoding | At most 8 MB, and 2 for floats | MinLZ already removes what repeats. A row's remaining bytes are its UUIDs, numbers and text. |
| Packed UUID keys | 46 MB | Row keys are in the commits' hashes, and must sort among other texts. So it takes a key schema for Pebble: an estimated 200 lines with unchecked pointers, and a second layout for salvage to recognize. |
| A prefix of the primary key in indexes | 70 MB | It ends covering scans, and each entry needs a check against its row. |
| A log that rebuilds an import from the rows | About 110 MB, until retention prunes the import anyway | Each send would encode the commit again, and damaged rows would lose their second copy. |
| MinLZ level 2 | 18 MB | It wrote the rows in 3.4 s instead of 1.6. |
| zstd 1 | 77 MB, and 1.1 s of the cold return below | Live traffic cost 123 CPU s a million operations instead of 94 (one run). A join by patient took 3.5 to 4.1 CPU s instead of 2.7 to 3.3, and a warm return 2.4 to 3.2 s instead of 2.0 to 3.0 (four runs in turn). Without cgo, Pebble also builds a decoder for each block. |

The shortest way to 400 MB is zstd together with the smaller log: about 380 MB of tables.

## A cold return on a cheap disk

Both nodes shared a disk that was capped at 125 MiB/s and 3,000 requests a second, for reads and for writes separately. Reads saturate it from the first half second to the
last, so the time is the bytes read over 131 MB/s, plus half a second. 4 s would allow 460 MB. These runs had no live edits:

| Variant | Seconds | Server read, MB | Laptop read; wrote | Read requests |
|---|---|---|---|---|
| Pebble's default: the kernel's read-ahead, set to 8 MiB on that device | 7.14, 7.36 | 503 | 355; 229 | 5,100 |
| **Read-ahead of at most 256 KiB** (chosen) | 6.63, 6.76 | 452 | 353; 229 | 6,000 |
| No read-ahead | 18.0 | 328 | 347; 229 | 51,700 |
| Chosen, and a merge's tables compressed | 7.03, 6.72 | 452 | 353; 178 | 6,000 |
| Chosen, on fully compacted zstd tables | 5.70, 5.40 | 363 | 287; 229 | 3,650 |

With live edits, `meshbench return --cold` took 6.88, 7.02 and 6.80 s before, and 6.32, 6.30 and 6.26 s on a later build with the chosen variant; the server read 493 and 447 MB.
A warm return took 2.32 s without it and 2.35 s with it, as means of six runs in turn that ranged from 1.9 to 2.8 s.

The server needs 328 MB: about 245 of rows, since 50,000 operations touch 70% of the blocks; 55 of indexes, for `UNIQUE` values and the children of deleted parents; and the
24 of log that it sends. The laptop needs all 285 MB of rows, and 63 of indexes. So exact reads would still take 5.2 s, and **neither 4 s nor 250 MB is within reach of this
layout**. Reading two blocks at a time would by calculation save 55 MB more, and make requests the limit.

## Wrong guesses

- We took block compression for exhausted. The first table's zstd column is Pebble's `BalancedCompression`, which uses MinLZ wherever zstd gains under a fifth.
- We expected stamps and tags, a quarter of a row's bytes, to matter on disk. Removing the stamps alone made the compressed rows larger.
- We expected each row to repeat its UUID key in the presence value. That happens only under a case-insensitive collation, which is not the default.
- We expected 4 KiB blocks to make a cold server's 50,000 lookups cheap. By calculation they cut its reads to about 250 MB, but take 35,000 operations: 12 s on a disk
  with 3,000 a second, where reading every row in order takes 3 s. On such a disk only density helps.

## Blocks of 4 KiB on servers

At 30,000,000 rows the calculation above changes: a scope is 1% of the rows, so nearly each of its rows is in a block of its own at either size. Reading, checking and decompressing blocks was
half of a server's time in [one laptop's return](scoped-return.md#a-servers-lookups). A store with a cache of 256 MiB or more therefore writes blocks of 4 KiB. Its rows and indexes take 5.1 GB instead of 4.9.
A laptop keeps 16 KiB, since its merges and scans read most blocks. So does a first copy by `meshdb join`, which has a laptop's cache, until compactions rewrite it.

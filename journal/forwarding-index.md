# Forwarding: finding a row by its present key

## Problem

A row [stays under its birth key](row-identity-redesign.md) when its primary key is updated. Lookups, range scans and constraints need the
present key, also within a transaction. Few rows ever move, so a table without any must keep its speed.

## Options

Only the last was built. The others were rejected by argument.

| Option | Cost |
|---|---|
| A key space of its own, merged into each cursor | Every insert needs a second negative lookup, and every scan two cursors. Secondary indexes end with the row ID, so they lose primary key order and covering reads. |
| A "hidden" flag in the birth record | A change under one key rewrites the records of others, in further passes. |
| A copy of the row under its present key | Each edit writes twice, and large values are stored twice. |
| **A prefix of the record at the present key** | One lookup for each moved row that is read, and a second fold. |

## Design

The [forwarding](../docs/internals/formats/storage.md#forwarding) is in the row space, so a cursor meets it in key order in either direction, and tests
one flag. Secondary index entries end with the present key. The write set, covering reads, index order and `sql/backend` did not change.

- The first fold reports each row's *claim* on another key. The second visits the claimed keys in order, ranks their holders, and derives
  index entries and hidden duplicates (`derive/forwarding.go`). `verify` and the upgrade compute forwardings again from the rows.
- The forwarding holds a fingerprint of its holders. So an edit of a moved row changes the present key's value, and locks and the
  validation of transactions work on present keys as before.
- `foreign_key` and secondary `unique` conflicts derive from index entries, and so are identified by the present key.
- A conflict's ID hashes the generation whenever that is not zero, so a later insert does not change it. The generations of formats 1 to 3
  are not hashed, so the upgrade does not change it either.

The worst bug was a row that stopped being its key's resident, and stayed in the list of holders. It failed 6% of random histories, and no
hand-written test. `TestRandomKeyUpdatesOnEveryMergePath` now runs key updates through each kind of merge.

## Measurements

`BenchmarkLinkTable` reads 200,000 rows with a key of two columns. These are medians and ranges of 8 runs on a busy machine, before (03f9e7d8) and after.

| Moved rows | Lookup, µs: before | after | Prefix scan of 10 rows, µs: before | after | Full scan, ms: before | after |
|---|---|---|---|---|---|---|
| 0% | 2.3 (2.0-4.1) | 2.1 (1.8-4.3) | 7.4 (7.0-12) | 8.2 (7.0-10) | 53 (42-75) | 59 (43-79) |
| 1% | 2.6 (2.0-4.0) | 2.4 (1.9-3.4) | 9.3 (7.0-12) | 8.9 (7.8-11) | 48 (41-77) | 59 (51-67) |
| 100% | 3.3 (2.9-14) | 5.1 (4.1-17) | 13 (9.3-31) | 39 (29-58) | 111 (84-221) | 517 (367-1,141) |

Of 2,000 stores that format 3 saved during random histories, all showed the same tables and conflicts after the upgrade, and no conflict lost
a value (`TestSavedStores`). [Insert tags](insert-tags.md) has the cost of a large merge.

## What remains

- A commit is [linear in the rows that were inserted under its key](bugs/moved-rows-grow-commits-and-first-copies.md).
- A scan looks up moved rows one at a time. Sorting a batch of birth keys would help a table whose rows have all moved.
- Only live rows are forwarded. Finding the history of a deleted row by a key that it had moved to scans the table's removals.
  Listing one key's conflicts scans those of the table, if any of its rows has marks.

# Scanning rows that are updated often

## Problem

A scan of 200 counters took 19 ms after 50,000 updates of ten of them, and 0.4 ms without. Pebble keeps every overwritten version in the memtable, and `Iterator.Next` steps over each.

## Options

| | The scan, against the same without updates | A scan of 50,000 rows with one version |
|---|---|---|
| `Next` | 53 times | 5.3 to 5.6 ms |
| `NextPrefix`, which seeks once it meets a second version | | 7.2 to 7.8 ms |
| **`NextPrefix` for a cursor's first 16,384 steps** | **2.6 times** | Not timed; a third of its steps cost more |

The last column is `BenchmarkScan` of `storage/kv`, on a loaded machine. A key is its own prefix under Pebble's default comparer. Always using `NextPrefix` would slow every export and
table scan by a third of its storage time, so a long scan returns to `Next`: it has enough rows to amortize a memtable's versions. Choosing by the iterator's statistics comes too late, since one step already pays for all versions of its key.

The first attempt changed only `PebbleCursor.Next` and gained nothing, because SQL scans step with `NextWithLimit`.

## Still slow

Pebble has no such step for three cases: a descending scan, a key whose last version is a deletion, as an index entry that comes and goes, and a scan towards a cached range of deleted rows, which needs a limit.

# A filter of absent keys, and a working set of served rows

## Problem

Row lookups and constraint checks took 8.3 of the 24.9 CPU seconds for which 30 laptops waited ([server-wait.md](server-wait.md)). 79% of the looked-up keys were
absent, and each of the others was in a block of its own. A prototype's Bloom filter and resident scope rows cut that to 1.0. But its filter was a prepared file, valid for one
fixture; a rebuild bypassed it; and an ingestion dropped the rows. One stale entry silently loses a row or a conflict, and a cold start needs both at once: building
them takes 40 CPU s and 8 s.

## In memory

Only the chosen designs were built. The others were rejected by reasoning, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| One filter, or one for each table file | For each file. It needs no upkeep, but takes a cache miss for each level and sublevel, up to 20, and Pebble does not expose the memtables' keys, so writes need a hook anyway. Pebble's own filters are of that kind, and cannot answer for an index entry's first component without a new comparer, and so a new format. | One filter, to which keys are only added. It is then valid for every older snapshot. |
| Growth | A filter for each table, each with its own size and rebuild | A new filter once the keys have doubled or have under 10 bits each. Pebble answers meanwhile. |
| Where writes update them | `RecordWrites`, like the row cache. Rebuilds, migrations and the redo of an ingestion do not call it. | The three functions of `kv/write_path.go`. The linter refuses every other write to Pebble. |
| Keys of an ingestion | Adding them under the write lock: millions of cache misses | The writer of each staged table adds them. An ingestion of a table that the present filter has not seen makes the filter incomplete, until it has scanned that table. |
| Rows of an ingestion | Copying the rows while they are staged, which is on the critical path; reading the files back, which Pebble has renamed by then | Only their hashes are kept, and invalidate the rows in the background. The set answers nothing until that ends. The rows are then in fresh, uncompressed tables, and are read again after 5 quiet seconds. |
| Which rows | Admitting whatever a download reads, which knows nothing after a start; the scope index pushing each change | The set asks the index for its keys, marks those, evicts the others, and loads what is missing. A wrong list costs only speed. |
| An idle server | Releasing them with the block cache | They stay. Laptops return to a server that has been idle all night. |

A row is loaded in two steps: it first gets an empty slot, and then a snapshot is taken. A write in between leaves its version in the slot, and the older value is refused.

## On disk

| Option | Why not |
|---|---|
| A copy that names its commit set | Collection, repair and rebuilds change rows without a commit. |
| A token in Pebble that a clean close writes | Nothing is warm after a crash, and a process without the caches would have to know of the token. |
| Pebble's sequence number | Compactions into the last level set those to zero. |
| A second copy of the rows in Pebble, written in the same batch | Each merge would write them twice, and it is a change of format. |
| **A copy that lists the immutable tables that it describes** | Chosen. It is a statement about files, so no writer can make it false. |

A start adds the keys of unlisted tables to the filter. The same code builds a filter from nothing.

**Our first rule for the rows was wrong:** "a row is valid unless an unlisted table has an entry for it". A compaction can drop a row together with its deletion, and leaves no entry.
So a row is also dropped if a listed table around its key is gone. A compaction thus costs the copy much of its worth, and it is saved again once the tables are quiet, at
most once a minute, and every ten minutes while they keep changing. **A crash between a large compaction and the next save starts with few rows,** and a filter that needs the compacted tables scanned.

The copy holds values, so the compactions of a collection delete it, in any process. The filter keeps the bits of erased keys until it is rebuilt.

## Figures

At the target's size the filter has 54.7 million keys in 149 MB, and the working set 589,366 rows in 103 MB; its copy has 82. On a loaded machine, with 4 cores:

| | |
|---|---|
| From the start of opening the store until both answer: warm files; cold | 0.33 to 0.52 s; 0.58 and 0.79 s, for 237 MB |
| The same after a `SIGKILL` in the middle of a merge, beside arriving uploads | 0.86 s |
| Building the filter from nothing, unpinned, beside the upgrade of the scope index | 11 s |
| Lookups of the fold, CPU s, four runs | 0.47 to 0.73, from 4.9 |
| Constraint checks, the same runs | 1.0 to 1.3, from 3.4 |

The two earlier figures are the prototype's baseline, from a quieter machine.

- **Each probe of the filter first took 600 ns:** 0.56 CPU s for the fold. The machine is virtual, and we attribute that to misses of the TLB. Loading the blocks of 64 keys in one loop
  leaves about 0.1 s. Huge pages were not tried.
- Invalidating 843,637 hashes in their order took 0.37 CPU s, during which the scope pass got no answer. They are now grouped by shard; the gain was not measured.
- The first version waited only for large merges, and so loaded 840,000 rows beside the second downloads, for 7 CPU s on a loaded machine. It now waits for all bulk work, for up to a minute.
- The working set's Go map costs 0.39 CPU s in the fold. A table that can be prefetched should save half.

## Checks

A randomized test compares lookups and probes with Pebble through batches, ingestions, range deletions, compactions, concurrent maintenance, power loss, and starts with other budgets or none.
The simulator gives three of four nodes caches of 4 or 64 KiB, and compares them after every step. `verify` does too.

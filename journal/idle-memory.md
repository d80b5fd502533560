# An idle laptop's memory

## Problem

After heavy work an idle laptop held 99 to 122 MB, against 50 MB after a restart and a target of 80 (fleet-runs.md), although it
already emptied the block cache and called `malloc_trim`.

## Where it was

`/proc/PID/smaps` of a laptop with 3,000,000 rows, 45 s after merging 1,000,000 operations, inserting 90,000 rows and running
`verify`. One run each, built with cgo.

| Resident MB | Before | After |
|---|---|---|
| glibc's arenas | 59 | 6 |
| Two memtables | 31 | 0 |
| Go's heap and runtime, and the rest | 25 | 23 |
| **Anonymous** | **115** | **29** |
| The executable and libraries, which the kernel can drop | 52 | 52 |
| Total | 167 | 81 |

- **Arenas.** `malloc_trim` leaves the free end of every arena but the main one. `free` trims that above a threshold, which glibc
  raises to twice the largest mapping that was freed: 32 MiB, after the first memtable. Both thresholds are now fixed at 1 MiB. The main job
  cost the laptop 8.1, 8.2 and 8.6 CPU s with that, and 8.2, 7.7 and 8.5 without.
- **Memtables.** A flush only swaps the current one with the one that Pebble keeps for reuse. Three flushes under open iterators leave two
  that were never written. Smaller memtables would have cost every busy node more flushes.

The total is still just above the target on this machine, whose kernel maps 52 MB of the executable where the earlier one mapped 40. Builds without cgo
were not measured. Their memtables are on Go's heap, which clears reused memory, so they probably gain less.

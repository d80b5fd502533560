# Surviving a full disk

## Problem

In Pebble 2.1, a failed write to the log or the manifest is fatal. A failed flush or compaction is retried at once, without any delay. Each log
file preallocated 110% of a memtable at the time, and up to 65 are kept for reuse, so a flush frees no space.

## Options

1. **Check the free space before each commit.** Necessary, but compactions still run the disk to zero under the log.
2. **A ballast file**, deleted in an emergency. It costs every store and every branch real space, and helps once.
3. **A file system wrapper with a floor per kind of writer.** Chosen. Pebble names the category of each file that it creates. Commits stop
   first, then ingestions, compactions, collection's small writes and flushes. The log and manifest have no floor, and wait and retry on ENOSPC.

## What the tests found

- The first version hung. On a 24 MB disk the memtables queued faster than they flushed; their flush then exceeded the reserve, failed
  forever, and the collection's manual compaction waited for it. Commits now leave room for the unflushed bytes, and a failed flush ends that wait.
- Collection's floor was above that of compactions, so a compaction that kept failing locked it out. It is now below.
- With the default 64 MB base level, one compaction covered a whole small store. Memtable, file and level sizes now scale with the reserve.
- On a real 64 MB tmpfs, the log sealer wrote 8 MB batches unchecked, twice each (log and flush). That left 1.8 MB, too little to open the
  store again. The in-memory test had background work disabled and could not see it.

## A compaction that has fallen behind

With 16 copies on 4 cores, the test of a collection on a full disk failed in 8 of 720 runs. In each of the four that were traced, commits had outrun compactions, and L0 had
11 to 18 sublevels with 8 to 12 MB, where the reserve assumes two. Each flush spans the key space, so they are one compaction. It needed more than the free 4 to 6 MB,
and Pebble retried it forever, ahead of the collection's. Each attempt also took the free space from commits.

A commit must now leave room for that compaction: L0, the base level and what is unflushed. Then 720 of 720 runs passed. Pebble's own
`L0StopWritesThreshold` would block writers without an error if the compaction fails. The first fix read `DB.Metrics` for the sizes and hung, because that waits
for a write of the manifest, which waited for room.

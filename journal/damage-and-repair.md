# Telling damage from a torn write, and repairing it

## The problem

One flipped bit in the write-ahead log dropped 45 of 50 commits after a clean stop, and `verify` found nothing. One in the
manifest made the next start delete the table with 50,000 unsent rows. Pebble reads both files up to the first invalid record,
and takes the rest for a torn write. Its own read-ahead for later records starts at the next 32 KiB block, and does not cover
the manifest. Nothing inside a file can show that the file was truncated or deleted.

## Detection

| Option | Result |
|---|---|
| Sync a counter beside each commit | Exact, but a second fsync on every commit. Not built. |
| A marker written at a clean stop | Says nothing after a crash. Flushing at the stop is better: the log then holds nothing to lose. |
| Look for intact later records that were written after an fsync | Kept, since format 1 has nothing else. Blind to truncation and to the last record. |
| **An unsynced one-sector watermark, written after each fsync** | Chosen. It is exact after a process crash, and a background fsync bounds its lag after a power loss. It can only lag, so the power-loss tests passed unchanged. |

`BenchmarkRecordSync` measures the watermark at 2.6 µs for each fsync. `BenchmarkDurableCommit` with one client, alternately
before and after, gave 516, 423 and 979 µs against 531, 876 and 869 µs. The machine had a load of 60 on 32 cores, so that
comparison shows only noise.

A lost manifest cannot be derived from the tables, because the sequence number of an ingested table is only in the manifest.
So it has a mirror, which is written like the watermark.

### The last second

The watermark's lag left a second in which damage to the end of the log, followed by a power loss, went unreported. Evidence that
an fsync returned can only be written after it, so closing that window takes a second fsync before each acknowledgement: a last
record whose sector reads as zeros is byte for byte what an unfinished write leaves. Three changes narrow it.

| Option | Result |
|---|---|
| Sync the watermark as soon as it changes, then pause for 20 ms, or ten times that fsync up to 250 ms | Built. The window is one fsync on a laptop, and 20 ms on a busy server, for at most 50 fsyncs a second that no commit waits for. An idle node no longer wakes each second. |
| Sync the manifest's mirror before Pebble continues | Built. It costs an fsync for each flush, compaction and ingestion, and the manifest has no window left. |
| Report an invalid record whose sectors were all written | Built, and independent of time. It covers one flipped bit, unless that is in a sector of zeros or among up to 3 bytes of the record that end a sector; and any damage to the payload of a record of two sectors that an intact one follows. |
| Report any invalid record without a sector of zeros | Needs log files that are never recycled, so each byte of the log would be written twice. Not built. |
| Keep the watermark inside the log file, so that the next commit's fsync covers it | A second device write that each commit waits for, to go from 20 ms to 3 at 300 edits a second. Not built. |

A simulated power loss on a virtual machine, at 300 commits a second, left 1 to 4 acknowledged commits past the watermark on four nodes. Four nodes of the earlier
build on the same file system had only 1 to 6, so that run does not show the gain. The tests use an in-memory file system, which drops exactly the unsynced bytes.

## Correcting a flipped bit

A CRC locates one flipped bit in a single pass. But random damage to a 16 KiB block passes for one bit with a probability of
2^17/2^32, and the first version trusted it: a wrong value in a column without an index could then survive `repair`. The seeded
test's `mimic` damage builds that case from the generator polynomial.

| Option | Result |
|---|---|
| Never correct | Safe, but one bit makes rows unreadable on a laptop that is weeks from a peer. Not built. |
| Confirm by the commits' hashes | Covers only the commit log. Kept for salvage from the write-ahead log. For table blocks it crashed the process in the seeded test: Pebble's columnar decoder uses unchecked pointers, and a falsely corrected block corrupted the heap. |
| **A second CRC, with another polynomial, of each file as it is written** | Chosen. A false correction must now match 64 bits of checksum. The values are written unsynced, like the watermark, so a missing one costs only the correction. |

## Repair in place

A range deletion does not get rid of a damaged block, because the compaction that would drop it has to read it. `DB.Excise`
does, if its range includes the intact key on each side. But it also removes the keys from open snapshots, which would make an
old transaction miss index entries. Views therefore use a snapshot that fails reads of a group of keys that was rebuilt since.

Found in Pebble on the way:

- `DB.SSTables` fails if a table file is missing, and the collection of table statistics retries a damaged table without a delay.
- An ingestion bypasses the write-ahead log. A log that is cut before an ingestion leaves a state that no commit set
  produces. The redo key reveals that, and the store then counts as unreadable.
- Pebble spends about 100 ms searching a bad block for a flipped bit, only for its error message. So a read can fail after the
  repair has finished. A sync whose read of the log fails therefore waits for the repair, and continues as a state sync.
- An unreadable sector (EIO) is not reported as corruption.

## Salvage

Rebuilding Pebble's tree from damaged files needs the order of the tables. Salvage does not: a commit is verified by its hash, and
each version in a row names its commit, and each history record what that commit superseded. So every state of a row in any
file contributes, in any order. A truncated table has no index, but a block ends where the running CRC equals the next four bytes.

A commit after a gap cannot keep its ID, because the hash chain needs the missing one. Writing the rows' values again would
overwrite concurrent edits silently. The rewritten commit keeps the original references instead, translated to the new IDs.

The seeded test found one silent loss in the first version. With a whole table deleted, an earlier epoch was known only as the
predecessor of a later one, and the report listed nothing as lost. Dependencies now count as evidence, and the report says
when it can be incomplete.

On a killed laptop with 350,000 rows and 2,001 unsent commits, on 4 loaded cores:

| Damage | Result | Time |
|---|---|---|
| A bit in the log | Corrected at the start | 0.6 s with `verify` |
| 4 KiB of an index | Rebuilt | 1.3 s with `verify` |
| 4 KiB of the log | 7 commits lost, 1,582 rewritten | 4.0 s |
| Any one of the three tables truncated or deleted | No row lost; one of the six cases needed a peer | 2.1 to 5.6 s |

## Three findings from the source

- ENOSPC at the fsync of the log ended the process. Repeating the fsync is not enough, because the kernel can have dropped the dirty
  pages. The file keeps its unsynced bytes, and writes them again.
- Pebble adds its stall detection only when no file system is given. The guard now adds it.
- Pebble's directory sync is empty on Windows. `atomicfile.OperatingSystem` calls `FlushFileBuffers` on the directory. That code
  compiles, and has not been run.

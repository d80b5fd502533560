# Joining a snapshot atomically in bounded memory

## Problem

A first copy has 3,400,000 rows and about 700 MB. A merge job computes its writes in memory, which is fine for a batch of commits
but not for a snapshot: no part of a snapshot is a causally closed set, so none may become visible alone. The limit is 512 MB.

## Options for the join

1. **Install in steps behind an "incomplete" flag.** Works only for an empty store, and leaves a half-filled store to clean up.
2. **Install in steps with the write lock held, and redo them after a crash.** Local writers wait for seconds. A malformed
   chunk or a full disk halfway through leaves a state that no commit set produces, with no way forward or back.
3. **Build the result in a checkpoint or a scratch Pebble.** Writes everything twice, and Pebble's iterators hide the deletions
   that must be carried over.
4. **Spill the job's writes as sorted tables, and ingest them all at once.** Chosen; the others were not built. The pipeline reads
   the tables as one more layer, so constraint checks and the replay of concurrent local commits work unchanged. Any failure
   before the ingestion deletes some files. The first copy needs no flag and no code of its own.

Running the whole pipeline per step would open a `foreign_key` conflict for every child that arrives before its parent, and close it
later. The join therefore folds all rows first, merges each index's overlapping tables, and only then checks constraints.

## What travels

A version that the receiver's vector covers is sent as an ID alone, in the row and in its history; the receiver completes the history from the
versions that the join removes. The values reuse the segment codec by posing as operations, and the stamps go in a sorted
dictionary per block.

A first idea was to omit registers without a new version altogether. That is wrong: a deletion supersedes column versions and writes none.

| Clinic workload | Rows sent | Stored bytes per row | Wire bytes per row |
|---|---|---|---|
| First copy from a node that has collected | 3,429,360 | 205 | 40.2 |
| First copy with the whole log and history | 3,429,360 | 318 | 82.6 |
| Return after 1,000,000 operations, all pruned | 858,627 | | 36.8 |

## Time

Every run shared a 32-core machine whose load average was between 12 and 135, so the wall times are upper bounds and the processor times are inflated.

| Step | Effect |
|---|---|
| First version, first copy with the log, both sides on the same 4 cores | 18.4 s, 63 s of processor time. The estimate for the receiver had been 11 s, less than half of what it takes; the column codec alone takes 19 s on both sides together. |
| Reusing the exporter's buffers, skipping the row decoding in its serial scan, loading index changes in parallel | The serial scan fell from 3.7 s to 1.8 s of processor time; the total to 57 s. |
| Preparing a first copy while its chunks arrive | Not measurable by itself on shared cores. With a machine per side, it replaces the sum of transfer and join by their maximum. |
| Growing runs by doubling, and copying frames less | `meshdb join` fell from 33–37 s to 30–35 s of processor time. |

`meshdb join` from a serving node, each on its own 4 cores, took 12.2, 18.8 and 19.9 s with a peak of 338–378 MB; the sender used
18 s of processor time and peaked at 530–630 MB. The receiver's processor time allows about 8 s on idle cores, which has not been measured. Its
largest parts are decoding values, writing tables and folding rows.

The return took 6.1, 8.2 and 8.4 s with both sides on the same 4 cores. Local commits during the join took at most 40 ms.

## Found by the property test

The property test compares every node with a store that applied the same commits and collected nothing. Tables, versions and conflicts never differed. It did
find one limit: a local commit made *during* a join is replayed on the joined row, where the version that it superseded can be gone
without a record, because the sender had pruned it. Reverting that commit was refused, [until the replay recovered that version](bugs/commit-during-state-sync-cannot-be-reverted.md).

## A second pass over the first copy

Sampling both processes showed the sender as the limit while rows travel, at under 2 of its 4 busy cores, and then a third of the time on the receiver alone.
Three alternating runs of each step, on a machine with a load average near 60:

| Step | Sender, processor seconds | Receiver, processor seconds | Wall seconds |
|---|---|---|---|
| Before | 21.4, 21.5, 22.7 | 30.9, 30.5, 30.2 | 23.4, 16.7, 15.0 |
| Twice as many pending frames as encoders; buffers allocated once | 21.3, 21.7, 21.9 | 29.5, 29.8, 30.5 | 15.7, 17.4, 13.8 |
| Short words copied without a call; the codec's buffers sized | 20.3, 18.4, 21.7 | 28.3, 28.7, 28.9 | 13.2, 13.7, 14.1 |

Under the server's 300 edits a second, `meshbench features` then took 11.1, 10.3 and 17.0 s, against 11.0, 11.9 and 20.4 s before all of this and the stepped fold
(load averages 23 to 52). The target of 10 s is not shown to be met.

Not kept: omitting the fsync of each chunk (9.3 and 9.6 s against 9.3 and 10.6 s on a disk), and `GOGC=400` (3% less processor time on the receiver for four times the
memory). Interleaving the log with the rows was not built: the receiver's processor time bounds the copy, and it has little idle time left to fill.

## Collection forced state syncs on connected peers

With `gc --older-than 0s` running in a fleet, visibility was 67 s at p99. A commit can be pruned once any one node has confirmed it, so a server pruned
commits that were on their way to its other peers. Each of those then needs a state sync, and each state sync scans all of the sender's rows.

Exempting what a connected peer lacks would let a frozen peer, whose link stays open for 15 s, make a `gc` collect nothing. The collection therefore fixes
its commits first, waits until every answering peer holds them or 10 s have passed, and then prunes them all. The fleet run was not repeated. A peer that was really away
still costs a scan, and so does each of its own peers that lacks the commits which it never got as commits.

## Review of the format

Reading `internal/sync/snapshot` and the join found no wrong result. One limit was undocumented: a row travels in one block with all of its retained history, so one
with over 1 GiB of history is refused by the receiver until the sender collects it.

# Replication model: commits of explicit supersessions, identified by dots

## Problem

Copies diverge for weeks, with no coordinator, and must end up with identical tables and identical conflict lists.
Nobody's edit may vanish, a commit must stay revertible, and a disk can be restored or cloned without its node knowing.

## What others do

This is from reading documentation, source and issue threads; nothing here was run, except the timings.

| Approach | Example | Why it does not fit |
|---|---|---|
| Three-way merge of snapshots | Dolt | A merge is itself a commit and stops for a person on a conflict. With 640 nodes, merges of merges never settle. It took 138 s for the main job. |
| Last writer wins per cell | cr-sqlite, Corrosion | The losing value is dropped silently, and foreign keys and UNIQUE are forbidden. Delivery is not causal. It took 176 s. |
| Hash graph of changes, each naming what it overwrites | Automerge | Closest. But 32-byte IDs cost more than our whole operation, finding what a peer lacks takes several rounds of Bloom filters, and an update beats a concurrent delete. |
| One numbered log per author | Scuttlebutt, Yjs | A vector says what is missing in one round. But a restored disk reuses numbers: Active Directory, Riak and Scuttlebutt each lost or refused writes that way. |

## Decision

- **An operation names the versions that it supersedes** (as in Automerge), so operations commute, and a cell is a
  multi-value register. Whatever no operation has superseded is still there, which is exactly the conflict.
- **Commits are numbered per epoch**, and each process start draws a random epoch, so a number is never reused. An epoch
  records the commit that it continues. A version vector is then the tips of those trees: restarts do not grow it, and
  a restored disk adds one entry only if it writes before it catches up.
- **Conflicts are derived, never replicated.** Sync writes no commit, so it terminates.
- **Each epoch is a hash chain**, which gives the tamper and corruption evidence of a hash graph for 16 bytes per epoch
  per segment.

## A row's version vector is not stored

The plan was a sparse vector in every row, with an entry for each node that ever wrote it. Its only use is to ask
whether a peer has seen every write to the row. Every operation adds a version, and a version is removed only by an
operation that causally follows it, so a peer that covers the dots of the current versions covers them all. The
versions' dots are therefore the vector, and a row written by one commit carries one 19-byte stamp.

## Losing versions stay in the row

The plan put losing versions under keys of their own, for a cell that collects thousands. Then every reader of a
register (the merge, state sync, conflict details, resolutions) would need a second code path for a partly loaded one.
They are inline instead. The encoding names only the first seven stamps by index, so that it stays linear, and a
resolution walks its references in the row's order. The cost is that each merge into such a row rewrites it: about 30
bytes per competing version, or 20 KB when all 640 nodes edit one cell.

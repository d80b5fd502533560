# Collecting tombstones without ever reviving a row

## Problem

A deleted row must stay deleted when a laptop returns after any absence, and its content must still leave the disk some day.
Both must hold with no node in charge, with laptops that never come back, and with disks that are restored from backups.

## What other systems do

These notes come from the systems' documentation and issue threads. None of the systems was run.

| Approach | Systems | How it goes wrong |
|---|---|---|
| Forget the deletion after a timeout | Cassandra (10 days), Ditto, Couchbase, Active Directory, Syncthing | A replica that was away for longer still has the row, and nothing says that it is stale. It spreads again. Active Directory also documents clock jumps tripping its age checks. |
| Forget it once every member has seen it | Yorkie, causal stability in operation-based CRDTs | One lost device stops collection for everybody, so members get evicted by a timeout after all. A restored disk takes back an acknowledgement that it gave. |
| Forget it after a repair | ScyllaDB | A write that was queued before the repair replays afterwards. |
| Cut history and refuse older peers | Loro's shallow snapshots | The late laptop's acknowledged edits are lost. |
| Never forget | CouchDB by default, Corrosion | Correct, and the disk only grows. |
| Drop the content, keep the identifiers | Yjs | No failure found; the identifiers are tiny. |

Delta-state CRDTs add one idea: a version that a replica's vector covers and that it does not store has been deleted. That needs no
per-item record at all.

## Options

1. **The version vector alone.** It answers "was this version superseded?", which is all that a state sync needs for updates. It
   fails for one case: a laptop inserts key K without having seen the deletion of K. A node with the tombstone hides the row and lists a
   conflict; a node that forgot K sees an ordinary insert and shows it. Two nodes with the same commits then differ.
2. **The vector plus a permanent deletion marker**: the key and the IDs of its presence versions, without clocks. Chosen. A marker's
   version takes 13 to 16 bytes (column, attributes, 8 of epoch, 1 to 4 of sequence, a zero clock, the value), plus 2 bytes per row.

Since a marker has the same version IDs as the tombstone, collection is invisible to the merge, and each node decides alone.

## Details that took a second attempt

- **History expires by age, not by `Pruned`.** The first rule was "drop a record when its commit is pruned". A state sync prunes
  commits at the moment it learns of them, so the laptop would have lost its local tombstones in the next pass.
- **A tombstone goes whole or not at all.** Dropping only its expired records could leave an older value as a column's last one.
- **Conflicts pin rows, not commits.** Keeping everything that the deleting commit removed is simpler, but one conflict would then
  keep all 20,000 tombstones of a bulk delete. The pins are instead a fixpoint over foreign keys, from the conflicts to ancestors and cascaded rows.
- **Dropped tables stay.** Any node can revert the drop. A node that had freed the rows would show an empty table, and one that had not a
  full one. Freeing them safely needs a replicated, irreversible purge commit, which does not exist.
- **Compaction dominated.** On 3,430,000 rows with 860,000 changed, compacting after each table took 45.8 s on 4 cores, 30 s of
  it in compactions that rewrote shared files again and again. Compacting once per 128 MB of rows took 21.6 s. The store went from
  1,081 MB to 703 MB. Both runs shared the machine with other work.

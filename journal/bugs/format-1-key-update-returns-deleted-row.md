# A key update of format 1 returns a deleted row

**Found by** a tester, a model. An upgraded server deleted a row while a laptop of format 1 changed its key. After the laptop's upgrade and a sync, the row was shown under the new key without a conflict.

**Cause.** Format 1 wrote a key update as a deletion and an insert, with nothing that relates them. So the two deletions were equal, and the insert was a new row.

**Fix.** No reader can tell them apart, but the laptop still has its unsent commits. Before its first sync it writes each deletion of such a commit again, if that commit also inserted into the table, with a record that
differs from any other deletion's. A concurrent deletion then opens a `delete` conflict, whose `moved_to` is the inserted row with equal values, if there is one.

The record hides no row. Treating the pair as a real move was rejected: an application that replaces `(1, 'latex', 'mild')` by `(1, 'nuts', 'mild')` writes the same commit, and its new row would be hidden.

**Cost.** A commit at the upgrade of such a directory. An unsent deletion and insert that was no key update also conflicts with a concurrent deletion. A commit that a peer has confirmed is not
marked, because the repeated deletion would hide an insert that had seen the first. A deletion by a third node that is concurrent with that one stays silent.

**Further shapes.** The tester of upgrades, a model, found three upgrades that skipped the marking: one that was killed while it rebuilt the indexes, one by `repair`, and a served backup. Only the memory of the
migrating process knew that the store was of format 1; now the batch that raises the version records it. A backup's first process postponed the commit, and synced; it now commits like any other.

**Tests.** `TestUnsentKeyUpdateOfFormat1ConflictsWithDeletion`; the scripts `format_1_key_update_returns_deleted_row` and `*_skips_marking_of_format_1_key_update`.

## A confirmed key update (open)

A prototype marked every retained commit of the node, confirmed or not. The third node's deletion then opened its conflict. But the server had inserted another row under the old key meanwhile, which the
repeated deletion hid in a `delete` conflict. That takes only plain use, so it was not kept. A pending mark would hide nothing, but needs a new kind of conflict rule, and was not built.
`confirmed_key_update_of_format_1_returns_deleted_row` shows the fault.

Three related faults open a conflict and lose nothing: [equal key updates](format-1-equal-key-update-conflicts.md), [the rank of an insert](merge-hides-format-1-insert.md) and [that of a revert](upgrade-shows-reverted-value.md).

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

## Three faults that remain

Each opens a conflict that holds the row, and loses nothing. They are in `test/knownbugs/testdata/open/upgrades`.

| Script | Why no rule was found |
|---|---|
| `format_1_equal_key_update_conflicts` | The two updates are equal only if the deletion and the insert are one row, which is the guess rejected above. |
| `merge_hides_format_1_insert` | The insert of format 1 reuses generation zero, and records not that it had seen the deletion. The merge's copy of that deletion must hide an insert that had not, and the two are equal versions. |
| `upgrade_shows_reverted_value` | Ranking a revert of format 2 like a later one changes what stores of formats 2 to 4 show wherever one competes with a merge, and an upgrade must leave the tables as they are. |

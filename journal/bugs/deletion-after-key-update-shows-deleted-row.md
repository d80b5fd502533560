# A row that two nodes moved and one deleted is shown (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The record tester, a model, found it on running nodes. One node changed a row's key and then deleted the row, while another gave it a third key. The row is shown there, beside a
`delete` conflict at its first key.

**Cause.** Competing key updates show the row under each new key, and a deletion removes only the row of its own key.

**Considered.** Following one update to its deletion gives the same versions as a user who saw both rows and deleted the duplicate, which is how that conflict is usually resolved; both
rows would then vanish. The deletion would have to record that its author had seen no competing update, and later inserts of its key would have to repeat that. This was not built.

**Test.** `test/knownbugs/testdata/deletion_after_key_update_shows_deleted_row.py`, expected to fail.

**State under format 5.** A model ran the removed script `deletion_after_key_update_shows_deleted_row.py` again, and the fault no longer shows.

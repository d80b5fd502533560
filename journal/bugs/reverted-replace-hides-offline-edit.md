# An offline edit stays hidden after the revert of a `REPLACE` (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The merge tester, a model, found it on running nodes. A server replaced a row and reverted that. A laptop's edit of the row then arrived as an
`update` conflict with `previous_row`, and the older value stayed shown. After a `DELETE` and its revert, the edit is shown.

**Cause.** The revert returns the row under a new generation, and versions of an earlier generation are never shown.

**Considered.** Returning to the old generation would show late edits of the replacing row on the restored one, and a later insert would reuse that row's
generation. The presence would have to name the generation that it resumes, and every rule that compares generations would have to follow it. That was not built.

**Test.** `test/knownbugs/testdata/reverted_replace_hides_offline_edit.py`, expected to fail.

**State under format 5.** A model ran the removed script `reverted_replace_hides_offline_edit.py` again, and the fault no longer shows.

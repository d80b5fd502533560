# Deleting a reverted insert hides the row that the revert returned (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The record tester, a model, found it on running nodes. A server gave a deleted row's key to a new row and reverted both commits, while a laptop deleted the new row. The returned row is only in a `delete` conflict, where `restore` shows it.

**Cause.** A deletion hides every concurrent write of its key, unless a primary key update is known to have brought another row.

**Considered.** Ignoring a deletion of a generation that the returned row never had would show a deleted row: a laptop that deletes the first row, inserts its own and deletes that leaves
the same version, and it stands for both deletions. To tell them apart, each deletion under a reused key would have to name its insert, which a deletion marker has no room for.

**Test.** `test/knownbugs/testdata/deletion_of_reverted_insert_hides_returned_row.py`, expected to fail.

**State under format 5.** A model ran the removed script `deletion_of_reverted_insert_hides_returned_row.py` again, and the fault no longer shows.

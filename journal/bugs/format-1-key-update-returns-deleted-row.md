# A key update of format 1 returns a deleted row (open)

The operator tester, a model, found it. A laptop that was not upgraded changed a primary key, while the upgraded server deleted the row. After the
laptop's upgrade and sync, the row is shown under its new key, with no conflict.

**Cause.** Format 1 writes a key update as a deletion and an unrelated insert. The two deletions agree.

**No fix.** The commit is byte for byte that of a transaction which deletes one row and inserts another. Guessing from equal values needs the deleted
row's values, which collection removes, so nodes would disagree. Syncing every node before the upgrade avoids it.

**Test.** `test/knownbugs/testdata/format_1_key_update_returns_deleted_row.py`, expected to fail.

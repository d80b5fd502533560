# A deletion against a shift of all keys hides another row (open)

The merge tester, a model, reported it, and it repeats on running nodes. A server deleted row 2 while a laptop ran `SET id = id + 1`. The row that got key 2
is hidden too. Its values are in the `delete` conflict of that key, and `keep` discards them.

**Cause.** A deletion hides every concurrent write of its key, also that of a later row.

**Considered.** A deletion could spare a row whose presence records that the deleted one has moved. Every rule for reverts, restores, tombstones and branches
relies on a key with an effective deletion being empty, so that was not built.

**Test.** `test/knownbugs/testdata/key_shift_against_deletion_hides_other_row.py`, expected to fail.

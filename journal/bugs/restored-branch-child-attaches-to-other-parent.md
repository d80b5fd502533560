# A restored branch's child attaches to another parent (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

Found by the fault tester, a model, on running nodes. A branch inserted a parent, was backed up, deleted it and merged. Another node inserted a row with that key.
A child that the restored branch added to the first parent merged as a child of the second, with no conflict.

**Cause,** from reading the code. The first merge left no tombstone, so both parents have the key's default identity. `AddOmittedTombstone` covers only
changed rows at empty keys.

**Fix.** None was attempted, for lack of time.

**Test.** `test/knownbugs/testdata/restored_branch_child_attaches_to_other_parent.py`, expected to fail.

**State under format 5.** A model ran the removed script `restored_branch_child_attaches_to_other_parent.py` again, and the fault no longer shows.

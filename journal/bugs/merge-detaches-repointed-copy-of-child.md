# A merge detaches the repointed copy of a child (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

A fixer, a model, found it with a fuzzer on running nodes. A branch gives a `SET NULL` child another key and parent, and deletes that parent.
The node keeps the parent, and changes the child's reference. The copy under the new key is NULL, and only the old key has a conflict. `restore` leaves such a copy detached too.

**Cause.** `findViewReference` excludes every child that the node keeps under its old key with another reference.

**Fix.** Open. Without that exclusion, a copy got back the parent from which the node had detached the child.

**Test.** `test/knownbugs/testdata/merge_detaches_repointed_copy_of_child.py`, which is expected to fail.

**State under format 5.** A model ran the removed script `merge_detaches_repointed_copy_of_child.py` again, and the fault no longer shows.

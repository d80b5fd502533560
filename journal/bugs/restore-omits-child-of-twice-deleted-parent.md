# `restore` omits a child of a parent that both a branch and its node deleted (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

A fixer, a model, found it with a fuzzer on running nodes. A branch gives a parent a `SET NULL` child and another referenced value, and deletes it.
The node deletes it too. After the merge, `restore` leaves the child detached, with no conflict.

**Cause.** `indexViewReferences` translates only the references to parents that the node shows.

**Fix.** Open, and not attempted. `removesStoredRow` would have to identify the row that the node's deletion removed.

**Test.** `test/knownbugs/testdata/restore_omits_child_of_twice_deleted_parent.py`, which is expected to fail.

**State under format 5.** A model ran the removed script `restore_omits_child_of_twice_deleted_parent.py` again, and the fault no longer shows. The visit returns to its patient, under her last key.

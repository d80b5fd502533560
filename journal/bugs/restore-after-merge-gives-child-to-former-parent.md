# `restore` after a merge gave a child to its former parent

The history tester, a model, found it on running nodes. A branch moves a visit from Ann to Bob, and deletes both under `ON DELETE SET NULL`. After the merge, restoring Ann gave her the visit.

**Cause.** The merge wrote only the net NULL of a live child, so `restore` read the node's older reference from the record.

**Fix.** The merge replays the branch's operations on the child, under all of its keys, to find the reference that was cleared. If that is not the node's, it follows the NULL as a
last value, which a restore reads in place of the superseded one. A revert ignores it. If the node does not know the parent by that value, because the branch inserted
the parent or changed the value, the NULL gets an origin instead, and no restore replaces it. The same holds if the branch deleted the child too, or if its NULL is pending.

The hashes that mark a transaction's NULL were not used: they cannot restore a text key.

**Test.** The scenario `merged_cleared_references`. Random branches were also compared on running nodes with the same statements without a branch.

**Cost.** One more value in the commit and in the record of each such child. In version 3, a last value can now follow a write of its column. Speed was not measured.

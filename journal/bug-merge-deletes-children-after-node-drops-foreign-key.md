# A merge deletes a kept row's children after the node dropped their key (open)

The core tester, a model, found it on running nodes. No conflict holds them.

**Cause.** `findDroppedReferences` covers the foreign keys that the merge drops, not those that the node dropped after the fork.

**Fix.** None was tried.

**Test.** `merge_deletes_children_after_node_drops_foreign_key.py`, expected to fail.

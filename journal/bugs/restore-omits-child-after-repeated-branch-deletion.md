# `restore` omitted a child after a repeated deletion on a branch

The history tester, a model, found it on running nodes. A branch gives a parent a `SET NULL` child, deletes the parent, reverts that, and deletes it again.
After the merge, `restore` left the child detached.

**Cause.** `indexRemovedParents` registered only the first removal under a key, because a later one can be that of another row.

**Fix.** It also registers the later deletions, while only reverts have restored the row, with the same generation.

**Test.** The scenario `repeated_branch_deletions`.

**Cost.** None.

# `restore` omitted a child after a reverted assignment

The history tester, a model, found it on running nodes. A branch deletes Ann, gives her detached visit to Bob, and reverts that. After the merge, restoring Ann left it detached.

**Cause.** `findClearedReference`, from [an earlier fix](restore-after-merge-gives-child-to-former-parent.md), took the revert's NULL for the clearing of a reference to Bob.

**Fix.** A revert that repeats an earlier NULL has that NULL's cleared reference.

**Test.** The scenario `reverted_branch_assignment`.

**Cost.** A merge decodes such a revert once more.

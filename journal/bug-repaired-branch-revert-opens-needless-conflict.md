# A repaired branch opens a needless conflict (open)

An earlier tester's checker, run by a model, found it on running nodes in one of 12 histories. A branch inserts a key and reverts or deletes that, and its node inserts the same key. After a `repair` of the branch, the merge
opens a `delete` conflict. The node's row stays shown.

The likely cause, from reading: `repair` rebuilds the branch on the node's current state, so the node's row counts as shown before the branch's deletion. No fix was attempted.
`repaired_branch_revert_opens_needless_conflict.py` in `test/knownbugs` shows it.

# Open: reverts under `latest` and `max` can show a reverted value

The policies tester, a model, found these on running nodes. The scripts are in `test/knownbugs/testdata/open/policy_reverts`. No fix was tried: there was no time.

- **A reverted merge's value returns without a conflict.** The node wrote and reverted the cell, the merge was reverted while a later write hid it, and
  then that write was reverted. Likely cause, from reading the code: the merge superseded nothing, so its revert writes no version whose mark
  `skipRevertedValues` could find. `latest_revert_shows_value_of_reverted_merge.py`, `max_revert_shows_value_of_reverted_merge.py`.
  The tester's fuzzer showed the same under `max` for an undone revert in place of the merge; that has no script.
- **One call that reverts a write and an earlier revert in a deleted row leaves the write in effect** when the row returns, without a conflict. Not traced.
  `latest_revert_of_two_commits_in_deleted_row_returns_value.py`. The fuzzer showed a similar history of two nodes and `restore`, and one under `max` that
  ended with a wrong value after several such calls; neither was reduced.
- **Undoing a revert under `max` opens a needless conflict on one node** after the reverts of two replaced writes. It passed before
  [reverts kept hidden writes](copy-of-max-cell-omits-hidden-writes.md), which is the likely cause. `max_undone_revert_opens_conflict_on_one_node.py`.

A developer, a model, found two more with the final tester's fuzzer. Both pass on the build before the recent fixes of reverts under policies. No fix was tried: there was no time.

- **`restore` shows a hidden write that was reverted in the deleted row**, without a conflict. Likely cause, from reading the code: `restoreEditedCell` repeats
  the [hidden writes](copy-of-max-cell-omits-hidden-writes.md) of the tombstone, also one that a revert has undone since. `max_restore_shows_reverted_hidden_write.py`.
- **Undoing a revert closes the conflict of another reverted value**, which the revert of a concurrent deletion had returned, and that value stays shown. Not traced.
  `max_undone_revert_closes_conflict_of_reverted_value.py`.

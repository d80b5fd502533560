# Open: the third revert in a chain opens a needless `delete` conflict under `sum`

A tester, a model, found it on a running node. It is a regression of the fixes for [reverts of reverts](revert-of-revert-omits-last-terms.md) and of merges under `sum`.

**Symptom.** One revert undoes both a merge that changed a total and deleted its row, and the revert of another deletion of that row. After two more reverts, each of the previous one,
the row is deleted as after the first, but has a `delete` conflict.

**Cause.** Not traced, and no fix was tried: there was no time. Those fixes stay, because the bugs that they removed left wrong totals without a conflict.

**Test.** `third_revert_of_merge_and_revert_opens_delete_conflict.py`.

# The revert of a revert only omitted its differences from a deleted row

The merges tester, a model, found both symptoms on running nodes. The second was a regression.

**Symptom.** Two nodes each reverted one of a row's two deletions, and the row returned with 100 instead of 95. And the third revert in a chain on a merge opened a needless `delete` conflict.

**Cause.** A revert that deletes a row keeps its terms as last values. If the row stayed deleted, the revert of that revert did not invert them, so a concurrent
return of the row brought them back. It also wrote the pending terms that its target had superseded as edits. And if one revert both made and undid
a deletion while another remained, its last values belonged to no deletion, and were lost (seed 924). So were those of a stored deletion that the revert of another commit undid (seed 2008).

**Fix.** It always inverts those last values. In a deleted row, they and the formerly pending terms are pending, and so are last values without a deletion.

**Cost.** Those versions. Such a revert is refused if `gc` has collected part of the row's tombstone.

**Test.** `concurrent_reverts_return_row_with_wrong_total.py`, `third_revert_of_merge_opens_delete_conflict.py`, and `TestSumRevertHistories`.

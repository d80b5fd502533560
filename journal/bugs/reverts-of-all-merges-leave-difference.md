# The reverts of all merges of a branch left its difference in a total

A tester, a model, found it on a running node.

**Symptom.** A branch took 5 from 100, and reverted that. Two later merges delivered the undoing of that revert, and a new revert. With those merges reverted, oldest first, the total was 95, without a conflict.

**Cause.** The revert of the merge that had put the difference back found it cancelled already, and wrote nothing. The revert of the next merge then put it back.
If the merge of the difference itself was reverted too, [another bug](reverted-merge-cancels-later-merged-difference.md) had hidden this one.

**Fix.** Such a revert repeats the cancelled state, as that of an update does. Undoing the other revert is then a `revert_and_its_undoing` conflict.

**Cost.** One version, and that conflict.

**Test.** `reverts_of_all_merges_leave_difference.py`.

On one node, all 24 orders of reverting four such merges end with 100 or a conflict. Four ended with 95 and none before.

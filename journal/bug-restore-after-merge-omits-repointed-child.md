# `restore` omitted a child that a branch had given to the restored row

The history tester, a model, found it on running nodes. A branch moved a visit to a patient and later deleted that patient. After the merge the visit
returned with neither patient, and no conflict named it.

**Cause.** A merge delivers net changes, so the visit's tombstone has its reference on the node. An earlier fix then recorded it as deleted separately from that parent.

**Fix.** The merge flags the deletion of such a child, and records the branch's transaction as its origin and its parent's. `restore` of that parent holds the child in a
`delete` conflict. Returning it with its earlier parent was rejected, since somebody had taken it away from that one.

**Still open.** The tombstone lacks the branch's edits, since an operation cannot supersede its own writes and a merge is one commit. So `restore` shows the
node's last values: `restore_after_merge_shows_corrected_dose.py` is expected to fail. Two commits would break the single revert of a merge. A fix needs a
kind of version that a deletion carries without opening a conflict.

**Test.** `internal/sim/testdata/restores_after_branch_removals`.

**Cost.** A deletion can have the existing computed flag. A merge of several transactions reads each removed child. The dry run of one that deletes 100,000 related
rows took a median of 0.86 s instead of 0.81 s, in five runs each on a busy machine.

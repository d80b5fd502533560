# `restore` omitted a child that a branch had given to the restored row

The history tester, a model, found it on running nodes. A branch moved a visit to a patient and later deleted that patient. After the merge the visit
returned with neither patient, and no conflict named it.

**Cause.** A merge delivers net changes, so the visit's tombstone has its reference on the node. An earlier fix then recorded it as deleted separately from that parent.

**Fix.** The merge flags the deletion of such a child, and records the branch's transaction as its origin and its parent's. `restore` of that parent holds the child in a
`delete` conflict. Returning it with its earlier parent was rejected, since somebody had taken it away from that one.

**Later.** A deletion now [has the branch's last values](restore-after-merge-shows-corrected-dose.md), so such a child usually returns. The conflict remains for a reference that those omit.

**Test.** `internal/testing/sim/testdata/restores_after_branch_removals`.

**Cost.** A deletion can have the existing computed flag. A merge of several transactions reads each removed child. The dry run of one that deletes 100,000 related
rows took a median of 0.86 s instead of 0.81 s, in five runs each on a busy machine.

A reviewer, a model, who did not write the change, confirmed that two scenarios now expect visit 8 under patient 1 in place of a conflict: that patient's deletion cascaded to it,
and `restore` returns such rows. Both still require that its earlier parent returns without it.

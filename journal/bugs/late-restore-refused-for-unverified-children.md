# A late `restore` is refused for children that the laptop cannot verify (partly open)

The history tester, a model, found two forms on running nodes. The pruned deletion set a child's reference to `NULL`. Or it deleted several parents, and
another parent's child had changed while the laptop was away. No node can then restore the row, which must be inserted again.

**Cause.** The laptop knows that the deletion wrote that child, and not which parent the child had at that time.

**Fix of the first form.** The `NULL` has marks of the reference that it cleared, which outlast the commit. The restore gives back the references that name its row.
A type whose key encoding loses the spelling gets no marks, since the restore could not write the child's own value. Nor does a branch's merge.

**The second form is open.** The laptop's own older reference cannot decide: the child can have been given to another parent meanwhile, and a marker's checksum
cannot verify one column. A digest of the children's keys in the parent's deletion was built. It decided this form and
[a third](late-restore-refused-after-earlier-replace.md) on running nodes, and still refused each child that the laptop lacked. It was withdrawn because
it must stay in the marker, which grew from 16 to 26 bytes for every row of a referenced table: `TestCollectionLeavesSmallMarkersAndChangesNothingShown`
allows 16. A mark in each child's deletion has the same cost.

**Test.** The scenario `late_restores_of_references`. `late_restore_refused_for_other_patients_child.py` is expected to fail.

**Cost.** A new mark of version 3: 17 bytes in each such `NULL`, until the cell is written again. Speed was not measured.

A reviewer, a model, who did not write the change, confirmed two changed scenarios. In `restores`, the parent now returns with its referral, and the refusals for a missing child remain.
`collected_prior_values` keeps its refusals under `DECIMAL` keys; with the former `INT` keys, the restore shows the reference and conflict that full history gives. The reference rightly takes the new mark
for no parent's. The first form stays open for references without marks, so `late_restore_refused_for_set_null_child.py` is expected to fail with a `DECIMAL` key.

**State under format 5.** A model ran the removed script `late_restore_refused_for_set_null_child.py` again, and the fault no longer shows.

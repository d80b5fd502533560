# A late `restore` is refused for children that the laptop cannot verify (open)

The history tester, a model, found two forms on running nodes. The pruned deletion set a child's reference to `NULL`. Or it deleted several parents, and
another parent's child had changed while the laptop was away. No node can then restore the row, which must be inserted again.

**Cause.** The laptop knows that the deletion wrote that child, and not which parent the child had at that time.

**Not fixed.** The laptop's own older reference was considered and rejected: the child can have been given to another parent meanwhile, so the restore would
omit it or attach it wrongly, and a marker's checksum cannot verify one column. A digest of the removed children in the parent's deletion would decide both
forms, and [a third](bug-late-restore-refused-after-earlier-replace.md). Every commit that deletes a parent would have to compute it.

**Test.** `late_restore_refused_for_set_null_child.py` and `late_restore_refused_for_other_patients_child.py` are expected to fail.

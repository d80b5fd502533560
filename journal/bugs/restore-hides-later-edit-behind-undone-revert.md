# `restore` hid a later edit of a `max` cell behind the value of an undone revert

Found by the final tester, a model. An undone revert had put 44 in an `update` conflict with 14. The node wrote 27 while another deleted the row.
`restore` showed 44 and left no conflict. The build before [that conflict was introduced](withdrawn-max-value-overwrites-later-edit.md) showed 27.

**Cause.** `restoreEditedCell` repeated each surviving version. The 44 yields to a later edit only as a revert's version, so its copy by the resolution won.

**Fix.** A revert's value that yields to an edit and competes with it is not repeated. The original stays, and so does the `update` conflict.

**Test.** `max_restore_hides_later_edit_after_undone_revert.py`. No random workload was extended: there was no time.

**Cost.** From reading the code: a deletion that is concurrent with the `restore`, and removes that original, leaves no copy of the losing value.

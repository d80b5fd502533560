# Open failures of reverts and `restore`

None of these is fixed. The simulator found the seeds, and testers, all models, wrote the scripts.

## Scripts

Each ends in a visible conflict or a refusal. The fixes were considered, not implemented.

| Script | Obstacle |
|---|---|
| `deletion_of_other_insert_hides_moved_row` | A deletion would have to apply only to the inserts whose tags it saw. |
| `merge_revert_refused_for_unrelated_deletion` | Narrowing the refusal by values would let a transformed copy return a deleted row. |
| `repair_undoes_restore_of_deleted_row` | `restore` does not record which deletion it undoes, and the copy that `repair` writes looks like one that closes a range. |
| `late_restore_conflicts_with_replaced_update`, `late_restore_refused_for_other_patients_child` | Not designed. |

## Conflicts that the stricter rules add

`meshbench return --scale 0.05 --seed 5202` opens the same 44 conflicts under formats 4 and 5, and `meshbench features --scale 0.1` lists the same 11,593.

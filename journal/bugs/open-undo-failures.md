# Open failures of reverts and `restore`

None of these is fixed. The simulator found the seeds, and testers, all models, wrote the scripts.

## Seeds

`TestOpenIntentHistoriesStillFail` replays three of 900 histories of `-survey policies` from seed 5,000,000.

| Seed | Reading |
|---|---|
| 5000300 | After garbage collection, `restore` of a row that a branch had replaced returns it without its cascaded child. No conflict is open. The policy is probably not the cause. |
| 5000486 | The revert of a revert does not return a write that a `keep` had discarded. The oracle may be wrong. |
| 5000619 | After concurrent reverts under `latest`, an undo does not show the prior value. |

`TestOpenRandomHistoriesStillFail` replays seeds 3582 and 4129. Both seem to undo one of two concurrent reverts that had returned a row.

These failed among 120 seeds of each test from 7,000,000. No test replays them. 2acaf1fc fails 7000048, 7000069 and 7000019 too. It passes 7000024 and 7000094, so those may be regressions.

| Test | Seed | Symptom |
|---|---|---|
| `TestPolicyHistories` | 7000024, 7000048 | A prior value is omitted under `latest`. The check exempts only `max`. |
| `TestPolicyHistories` | 7000094 | A collided row with a `latest` reference has a foreign key conflict that the reference model lacks. |
| `TestHistories` | 7000069 | The reference model expects a second pending write of a group. |
| `TestWideIntentHistories` | 7000019 | `restore` on a pruned node leaves a child in a `delete` conflict. |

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

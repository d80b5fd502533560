# Faults of `separate` and of its revert

A new workload of the intent oracle found them (`-survey collisions`). It was written to reproduce a row of NULLs after two concurrent separations and a revert, which it has not done.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 33000488 | Separating a patient gave her a visit that had been written for another, and closed its conflict. | The losing write of a composite reference counted as equal to the shown one if its first column was. | All columns must be equal. |
| 33002016 | A revert wrote the values of one patient to the row of the other, without a conflict. | The old row was deleted. Without its insert, a version with default tags passed for one of the separated insert. | The tags in the row's deletions count. |
| 33001019 | A separated row was deleted, and the revert of the separation showed that patient again, without a conflict. | The two deletions of the separated row agreed. | The revert marks its deletion as that of a copy, so another deletion is a conflict. |
| 33000067, 33002130 | The revert of a separation hid a value that the separation had not seen, in a conflict. | Each version that ranked below a returning one counted as having lost to it. | A shown value that is later or concurrent stays shown. |
| 33002967 | `keep` discarded a late dose that the conflict of its drug did not list. | Only the row's own versions had `group_values`. | Late edits have them too. |

**Cost.** One more kind of `delete` conflict, with the cause `separation_reverted`.

**Test.** `TestCollisionIntentHistories`, and `separations_of_composite_references` and `reverts_of_separations` in `internal/testing/sim/testdata`.

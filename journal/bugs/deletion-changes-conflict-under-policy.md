# A deletion and its revert changed a conflict of a `latest` column

The intent oracle found it (`-survey policies`). Concurrent reverts had left an `update` conflict in such a column.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 21014558 | After a `DELETE`, the conflict held only the oldest of its three values. | The deletion superseded each value that the policy had settled behind the shown one, although it prefers one of them to the competing value. | A deletion leaves all hidden values of a cell that has a conflict. |
| 21018851 | The deletion's revert showed the competing value, and closed the conflict. | Under `latest`, a newer version always counted as an edit that had survived the deletion. | A version that had competed with the deleted value and lost stays hidden, as under `max`. |

**Cost.** Such a `delete` conflict lists more values.

**Test.** `internal/testing/sim/testdata/policy_descendants`, and both seeds.

# Simulating scoped fleets

The comparison of a scoped fleet with a full one first failed 5 of 8 seeds, each with one more conflict in the scoped fleet.

| Seeds | Conflict | Cause | Change to the comparison |
|---|---|---|---|
| 2, 5, 6 | `update` between two equal transfers, both `computed` | The workload read the rows only in the scoped fleet's sessions | Both sessions read |
| 4, 8 | `foreign_key` after a deleted patient's key was inserted again | An insert adopts the orphans that its node has. A concurrent transfer had put some outside the scope. | It omits an insert whose key has outside orphans |

## Open

Of the seeds 9 to 108 of `TestPromisesHoldUnderFaults`, ten fail: 10, 11, 19, 23, 32, 55, 72, 80, 82 and 99. In eight, a laptop holds a value that the disclosure oracle forbids.
In one, a snapshot is refused for a missing dependency, and in one a `COMMIT` fails. None is diagnosed, so the product or the test can be wrong in each.

Of the same seeds of the comparison, 41 fail, also undiagnosed. Four are pinned. The scoped fleet hides an insert in a `delete` conflict (57), has one more
`delete` conflict (72), has one fewer (31), or lacks a row without another conflict (18).

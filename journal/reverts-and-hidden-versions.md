# Reverts and merges beside hidden versions

Nodes agreed on wrong results in four kinds of history. Each was reproduced on running nodes.

## A third value

With 5 mg shown and 50 hidden, a merge of 6 superseded the 5, found the register occupied, and wrote `pending`. The direct 50
then ranked first.

| Option | Result |
|---|---|
| Write at `direct` priority | An offline edit with an earlier clock would lose to a revert. Rejected. |
| Supersede the loser | Closes a conflict that nobody decided. Rejected. |
| Write the loser again as `pending`, under its original author | Chosen. It applies only to losers that would now rank first. |

A second merge of a branch expects all that its first merge wrote, which now includes the rewritten loser. The version's origin
tells the two apart; without it the second merge would discard the loser.

## A `max` column

Omitting the revert's write when the cell was edited handles only an edit that has arrived. A laptop's 30 would still lose to
the restored 50. So the rule is in the projection: a revert's value is no candidate beside a version of higher priority. A
branch's value stays one, because a later timestamp from a branch should win.

## Somebody else's deletion

A revert supersedes only its target's deletion, and writes a pending `live` if another remains. Two nodes that each undo their
own deletion leave only pending versions, which show the row. The simulator's check of promise 4 then failed in 6 of 700
histories. In the two that were traced, a revert had undone the deletion, so the check now counts a revert's pending `live`.

The revert of a primary key update records the opposite update, so it conflicts with a deletion of the new key, whichever
arrives first.

## Refresh

A refresh is a merge into a new copy, and the next merge treated its result as the branch's own work: it skipped rows of a table
that the *node* had dropped, and extended the branch's drops over the new base. Now a row is skipped only if the drop covers it,
and a refresh's drops are not extended again. A test merges each of 81 pairs of changes with and without a refresh.

## Cost

`BenchmarkLargeClinic` in `internal/history`, 100,000 rows, 4 cores of a busy machine, three alternating runs, in seconds. The
figures include format 2's annotations, which were not timed separately.

| Revert of | Format 1 | Format 2 |
|---|---|---|
| an update | 0.83, 0.81, 0.56 | 1.00, 0.73, 0.77 |
| an insert | 0.87, 0.89, 0.70 | 0.90, 0.87, 0.83 |

## A hidden edit that equals a reverted one

`TestRandomHistories` in `internal/history/branch` runs 24 seeds, and 16 of 600 failed. The first that we traced were the test's fault: it required the same version where
an equal value was shown, or where the key had passed to a new row. That noise hid a loss. With those checks corrected, seeds 915 and 1585 of 2,500 still lost an edit.

A laptop and a clinic both write 222, and the clinic then writes 333. Reverting the clinic's two commits gave 111 and no conflict. The first step had
written the laptop's hidden 222 and the clinic's as one version, and the second took that for the clinic's. Versions with different origins are no longer written
as one, a hidden edit that equals the value put back stays as it is, and a pending version stands for a target only if it has the target's origin.

In seeds 1728 and 2002, a deleted row returns with an earlier value shown and its surviving edit in an `update` conflict. That value outranks the
edit, but the test did not see it in archived history. Another model confirmed that the corrected test is stricter: over 409 seeds, its exemptions
fell from 1,045 to 92.

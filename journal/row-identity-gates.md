# Judging row identity against format 3

## Problem

[The new rules](row-identity-redesign.md) had to fail at most a tenth as often as format 3 on 50,000 histories that nobody had debugged with, under one
[oracle](intent-oracle.md), and to continue saved stores of format 3. A judge who did not write the rules of format 4 ran both, and corrected the readers of format 3. All verdicts are model-labelled.

## New histories

The `mixed` survey from seed 41,000,000. A history takes 0.15 s of CPU time. Its profile is flat, with a quarter in the oracle's own queries, so nothing was optimized.

| Build | Oracle | Failures in 50,000 |
|---|---|---|
| Format 3 | before the corrections below | 738 |
| Format 3 | with the first three, which preceded the run | 735 |
| **92634666** | the same | **35** |
| Format 3 | with all | 733 |

So the ratio is 1 to 21 before any correction that these seeds suggested. The second and last rows replay only the 738 failing seeds. Of the 35, 20 were the oracle's errors; seven of those passed once it was corrected, and were not read.
The other 15 were the product's:

| Seeds | Cause on 92634666 |
|---|---|
| 41016140 | `delete` of a hidden duplicate gave its children, which referred to a `UNIQUE` value, to the shown row. |
| 41006265, 41047858 | A reference with an equal value and another parent opened no conflict, after a `restore` or an acceptance. |
| 41014196, 41017786 | The revert of a revert removed an edit that the first had only repeated. |
| 41023190, 41039572 | A revert left the prior value out of a conflict. Somebody who saw that value had replaced or deleted it. |
| 41005440 | A revert removed a merge's pending key, which it took for a cascade of its own target. |
| 41002922, 41018119 | A child that a second deletion hid was in no conflict once its parent had returned. |
| 41024881 | A second `restore` showed a row of NULLs. |
| 41010145, 41021308 | An undo showed a row that had been deleted before. |
| 41022503, 41028505 | Undoing the revert of a patient merge left a link row under an equal concurrent key, in a conflict. |

f7bb9e5a fixes all of these but 41039572 and 41047858. With the final oracle, it fails **16 of 50,000** further histories, from seed 83,000,000. Format 3 was not run on those.
So the ratio holds, and each failure has a reading of its shrunk trace. Those readings were not confirmed in the code, and most of these failures are open losses:

| Seeds | Reading |
|---|---|
| 83006101, 83016152, 83047173, 83049891 | As 41047858: a child has accepted a parent, and that also covers a late, equal reference which meant another row. All but 83016152 are [fixed](row-identity-redesign.md#what-random-histories-corrected). |
| 83048397 | `restore` gives a child the key of its parent, which is a hidden duplicate. It then belongs to the shown row, without a conflict. That `restore` is now refused. |
| 83037638 | Undoing the revert of a patient merge removes the values of a link row's other insert from their conflict. It passes on beff506f. |
| 83023421, 83040818, 83041644 | The revert of a `restore` withholds the parent's deletion, and closes the conflict of a child that had stayed deleted. |
| 83030480 | A `restore` and a revert each undo one deletion of a row. It returns without its child. |
| 83035116 | After two concurrent reverts of one insert, and a third, the undo of the third shows the row. |
| 83041372 | A merge keeps a child with its original parent, although the branch had given it to a replacement. |
| 83023852, 83024423, 83034176 | The oracle's, as 41037939 below. A `delete` conflict holds the child. |
| 83043061 | Probably the oracle's: it expects an affirmation of a row whose conflict closed as a side effect. |

```sh
go test ./internal/testing/sim -run '^TestIntentSurvey$' -survey mixed -seed 83000000 -histories 50000 -timeout 0 -v   # 17 minutes with 12 processes
go test ./internal/testing/sim -run '^TestIntentSurvey$' -survey mixed -seed 83016152 -histories 1
experiments/format-3-histories/run.sh -run TestIntentSurvey -survey mixed -seed 41000000 -histories 50000
```

## Corrections of the oracle

It was changed only where it contradicted the manual or the design. Together the changes excuse 5 of format 3's 738 failures.

| Counterexample | Rule | Now |
|---|---|---|
| 1007956 | The author of `separate` names the whole key. | That ends the separated row's references in its key, if the key was in a conflict. |
| 1002031 | A revert withholds the deletion of a parent with a shown child. | Accepted if the row has such a child and a `delete` conflict. |
| 7008580, 41029155 | A cascade follows a parent, and chooses none. | It ends with the reverted reference that it continued, if the child has its prior reference again. |
| 41017284 | A cascade keeps the insert that a child meant. | `separate` is judged by the last reference that changed the parent. |
| 41001915, 41009995 | A resolution affirms the other duplicates, and the children of a restored parent. | Not a row whose conflict closes because a hidden duplicate appears. |
| 41009244 | A second `separate` moves late versions to the existing row. | That row's key is expected. |
| 41012975, 41028878 | A late deletion or key update of a separated row is a conflict of the old row. | That row's keys count too. |
| 41023043 | A revert can return a child under its earlier parent. | It is then no longer missing from the later one. |
| Saved store 3483 | Inserting a missing parent accepts the children that it sees. | That covers an equal reference to another insert of the same parent. A later review disputes this: by R8 those can be two patients, so it excuses a wrong parent. |
| Wide 36791, 53277 | `gc` removes deleted values, and the record of what an edit replaced. | A pruned node's `restore` must give equal tables, but can differ in new conflicts whose hidden values were all deleted. The manual had stated only the second half. |

41037939 is the oracle's too, and is not corrected: the moved child was deleted under a third parent, so R9 leaves it in a `delete` conflict.

One request was refused. The revert of an update to a collision wrote nothing, so a concurrent deletion gave a `delete` conflict without versions. No value was lost, since the deleting
node had seen it. But the manual says that the prior value returns, so the product changed. That was 17 of 45 failures.

## Time and bytes

`meshbench return --seed 5202` at full size, which has tables with integer keys and with UUIDs. Six alternating runs on an idle machine, each checked by the oracle:

| Build | Seconds | Laptop's CPU seconds | MB down |
|---|---|---|---|
| ec7ec5d8 | 1.49, 1.62, 1.63, 1.50, 1.53, 1.75 | 5.28 to 6.33 | 27.030 |
| fa7e7a6a | 1.62, 1.69, 1.72, 1.61, 1.74, 1.96 | 5.66 to 7.04 | 27.044 |
| ec7ec5d8, seed 5303 | 1.48, 1.49, 1.59, 1.61, 1.79, 1.72 | 5.17 to 6.42 | 27.010 |
| 28f647f9, seed 5303 | 1.53, 1.51, 1.63, 2.00, 2.04, 1.80 | 5.39 to 7.33 | 27.035 |

The medians differ by 8%, and by 7% with scopes, `sum` and the new log. The new build is slower in all twelve pairs, so it misses the gate of 5%. Earlier runs on a busy machine had shown no difference. Five profiles of each build have no single cause:
`Record.Apply` and the parent lookups of foreign keys each add under 1% of the laptop's time.

## Saved stores

Every store shows the same tables after the upgrade, and no value leaves a conflict. The table counts the histories that fail when they are continued.

| Stores | Under format 3 | Format 4 at first | After eight fixes | Finally |
|---|---|---|---|---|
| The first 2,000 | 20 | 20 | not run | 4 |
| 4,000 further ones | 61 | not run | 39 | 18 |

The eight fixes made 17 of the first 20 pass, and that was taken for the general rate. The further stores showed that it was not: they still failed at 1%, mostly by other causes.
Both sets have now been used for debugging, so new stores will fail more often than the last column says. In 72 of the 6,000 the oracle had found a loss before the upgrade, and those continue without it.

None of the five lost writes and two undone deletions of the first set had been lost before the upgrade.

| Stores | Cause |
|---|---|
| 820, 1173, 1312, 1448 | `restore` showed a moved row whose original was deleted. The revert of the move deleted it, and had no original to return. The `restore` now counts as an edit. |
| 227 | Deleting or restoring the key's next row closed the conflict of a moved row's pending deletion. |
| 703, 1054, 2342, 5713 | A merge wrote a branch's key swap without the record of the move on the old row, so a deletion of that row did not compete with it. |
| 720, 1336, 1463 | The revert of a resolution did not put back the competing records of a move. |
| 269 | Undoing one deletion of a replaced row also undid its replacement. |
| 1114, 1449 | `restore` showed NULLs for a row that a revert of format 3 had written without its insert. |
| 329, 4839 | A new deletion lacked or repeated the record of a move, and so hid an unrelated row. |
| 414, 1515, 4987 | A deletion was withheld for children that already belonged to the row's copy. |
| 777 | A kept parent lost the children that a branch had removed with its copy. |
| 4255 | The revert of a move ignored a concurrent replacement of the copy. |
| 2676, 4299, 4378, 5233 | A SQL deletion ended the conflict of a move, which showed the removed row. Format 3 did so too. |
| 2277, 4432, 4546 | After a refresh in each format, the revert of the merge left its inserts. |
| 121, 864 | A record without a conflict hid a row, so `verify` failed. A fix above made that reachable. |
| 474, 2185, 5194, 5781 | Faults of format 4's own rules |

`TestSavedStoreRegressions` keeps most of them. Treating the undo of a return like any deletion of a moved row fixed none of the displaced edits below, and was dropped.

### Open

A key update of format 3 is a copy, and its inserts have no tags. No reader can supply what they did not record. 3298, 3563 and 5443 were
[fixed later](acceptance-by-origin.md#saved-stores), where new stores are counted too. [Further rules](bugs/upgrade-loses-track-of-moved-rows.md) followed, and have the present counts.

| Stores | Result | Also if format 3 continues it |
|---|---|---|
| 3563 | After two inserts of one key in format 3, a revert returns one, and the children of the discarded one belong to it without a conflict. | yes |
| 5263 | A refresh of format 3 had put a branch's deletion on the key's next row. `restore` then returns the deleted one. It was lost before the upgrade. | no |
| 5443 | A branch deletes a parent that a format 3 update has moved. The parent stays in a conflict, and its child is detached in none. | yes |
| 2892 | After `delete` of a moved row's conflict at its old key, the revert of the move deletes the copy too. | no |
| 3298, 4266 | The revert of a revert shows a row that was hidden before, without its conflict. 4266 passes on beff506f, after the counts above. | no |
| 259, 1828, 4413, 4469, 5133, 5420 | A revert or merge hides a moved row, or the key's next one. A `delete` conflict holds its values. | 1828 |
| 535, 1903, 4307, 4493, 5297 | The row exists twice, and the oracle expects a deletion or key update of one copy to reach the other. | 1903, 4493 |
| 4161 | A pending deletion's conflict moves with the key's next row, where the oracle does not look for it. | no |
| 2491, 3547, 3766, 4407 | A missing child or a lost key update. Not traced to a cause. | 2491, 3766 |

Twelve stores list a further `foreign_key` conflict after the upgrade, which `TestSavedStores` reports too. In the two that were traced, a revert of format 3 had left a child a pending reference with the same value and
another parent. Format 4 lists that, and cannot tell which format wrote it.

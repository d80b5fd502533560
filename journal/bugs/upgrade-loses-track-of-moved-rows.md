# After an upgrade, a merge or revert loses track of a row that format 3 moved

**Found by** `TestSavedStores`: 23 of 3,000 stores of format 3 from seed 10,001 failed when they were continued, and 19 of 3,000 from seed 30,001.
A deleted row returned, a child stayed deleted, or a row was hidden, mostly without a conflict.

**Cause.** A key update of format 3, a *move*, deletes its row and inserts a copy. Only a record under the old key relates the two. Each failure was shrunk, and
its records were read step by step. In most, a later commit wrote under the old key without that record, or with it where it did not belong.

| Stores | Fault | Rule now |
|---|---|---|
| 10170, 30591, 31896, 32070, 32805 | A merge or refresh withheld a branch's move, and dropped its record. A deletion of the original then left the copy shown. | The pending deletion has the record, so that deletion suppresses the copy. |
| 31983, 31614, 11213 | The deletion of a row that had moved away was pending under the old key, where the conflict named the key's next row, or none. | The shown copy gets the pending deletion. |
| 31166, 32110, 32170, 31136 | The deletion of another row with the old key hid the moved row. | A merge's or revert's new removal suppresses nothing. |
| 31767 | The revert of a `restore` left the moved row shown. | It also puts back the record of a version that it has written again. |
| 32878 | The revert of a move deleted a copy that format 3 had restored, and returned no original. | That `restore` counts as an edit. |
| 31601, 32885 | A branch moved a row and deleted it with its children. The row stayed without them. | The merge delivers a plain deletion. If that is withheld, so are those of the children. |
| 5263, 31404 | A refresh or merge of format 3 had put a deletion on the key's next row. | A merge also applies it to the row before. SQL leaves its conflict open. |
| 30994 | An insert closed the range of a removal, which ended the conflict and showed the moved row. | A pending copy keeps the conflict. |
| 31549 | A `REPLACE` hid its own new row, because the same commit had repeated the record of a move to that key. | The repeated record has its origin. |

Those rules left 14 failures in 3,000 further stores, from seed 33,001. One was a fault of theirs.

| Stores | Fault | Rule now |
|---|---|---|
| 35785 | The second rule at first wrote nothing under the old key. A concurrent revert of the move then returned the deleted row silently. | The old key gets a pending deletion too, which opens a conflict only if the row returns. |
| 35568 | The `restore` of a child returned its moved parent beside the copy, so the patient existed twice. | The returned row is in a `delete` conflict. A refusal was tried first, but the console offers that `restore`, and names its effect. |
| 35982 | The children of a row that had moved twice were not kept, because the row's identity was unknown. | It is read from the deletion. |
| 34083, 35045 | A revert put a move and its removal into different rows, where they suppressed nothing. | As for 30994. |
| 34108, 33681 | A merge of format 3 had left a branch's row as losing values of another. Later work on it was written for a row that the node lacks. | It applies to the row with those values. |
| 34173 | A branch of format 3 had detached a child. After its merge, `restore` did not attach it. No key had changed. | The NULL's marks tell the parent, or else the merge's record. |
| 35520 | A merge omitted the losing values of a row that the branch had inserted and deleted, if the node had another row there. Format 4 did so too. | A conflict holds them. |
| 10702 | A `restore` of format 3 had shown a concurrent insert in place of a deleted parent. A branch's child of the deleted one was merged under it. | The child is a `foreign_key` conflict if the branch has seen no version of such a parent. |

Then 10 of 3,000 further stores failed, from seed 36,001, and two of the earlier ones took a new course.

| Stores | Fault | Rule now |
|---|---|---|
| 37897, 30744 | The rule for 35045 was too wide: undoing the revert of a key swap hid both rows. | A revert suppresses a row only by a removal that preceded its target, and a merge only by one of the node. |
| 35203, 37503 | The children of a copy with a pending deletion were deleted, if they referred to a `UNIQUE` value. | That deletion is planned before the foreign keys. |
| 37913, 38425 | The revert of a move returned a row whose copy had a pending deletion, or one that arrived after a resolution. | Each is a `delete` conflict of the copy. |
| 36742 | An insert on a branch of format 3 had superseded the pending deletion of the key's moved row. | The merge leaves that deletion. |

In 11213 no value was lost unseen: the row existed twice, and each resolution deleted one. It now takes another course, because the twin is in a conflict.

Those rules left 10 failures in 3,000 stores from seed 39,001, and 16 from seed 50,001. With the rules for those, 11 failed from seed 53,001.

| Stores | Fault | Rule now |
|---|---|---|
| 50201, 50355, 51193 | A move arrived after an equal one, whose row had got another key since. No conflict opened. | A key update names the arrivals that its author saw, and competes with any other. At first that opened a needless conflict if format 3 had merged the arrival from the same branch, under another origin. A merge now adds those. |
| 51645 | Two commits each superseded one of the two versions of format 3 that hid a key's earlier rows, and each relied on the other version. Two rows left their conflict. | The marker covers all earlier rows. |
| 51647, 52589 | A commit repeated the record of a move and inserted another row under its destination, as saving a list does. That row passed for the moved one, and was hidden. | An insert of format 4 or later is no arrival. This changes the frozen reader, for such commits only. |
| 51647 | `separate` under the old key ended the suppression, and discarded the moved row, which its conflict had not listed. | The row keeps a `delete` conflict, unless one of its own or of the old key is resolved. |
| 52505 | The revert of a move returned a row whose copy had been replaced. The key's next row hid the copy's conflict. | The returned row gets a pending deletion. |
| 40104 | The revert of a move discarded the values that a `restore` had written to its deleted copy. | They stay in the conflict. |
| 39577, 55141 | `restore` showed a row twice: the original under an updated key, or the copy after the revert of its move. A deletion of one left the other. | The restored one is in a `delete` conflict. |
| 50124 | `restore` of a row that had moved and returned omitted its children, because their deletion named its first generation. | That deletion is among its causes. |
| 53730, 55761 | A merge removed the children of a row that stayed: it had deleted a copy whose move was reverted, or an arrival that had collided. | The children's deletions are withheld. |
| 54401 | A branch's insert superseded the only trace of a moved row's deletion, which format 3 had put on the key's next row. | The merge leaves it. |
| 50074, after the upgrade | A revert had removed the record of a move and left its copy. A branch's deletion of the original then left that copy shown. | The merge also looks for the move in the row's history. |
| 52966 | `keep` of a `unique` conflict panicked, if no live version of the row had the key's latest record. | It claims the birth key. |

Those rules left 5 failures in 3,000 stores from seed 56,001, and none of them showed other tables after the upgrade.

| Stores | Fault | Rule now |
|---|---|---|
| 56485 | `restore` showed the original of a moved row, without the children that were deleted with its copy. | A `delete` conflict holds each, and a detached child is attached. `restore` of such a child returns the copy too, which at first showed the patient twice silently. A copy that returns beside its original is now in a `delete` conflict. |
| 58087 | The revert of a move was withheld, so the row was shown twice. A concurrent deletion of the copy ended that conflict, and left the original without the copy's children. | The pending deletion is marked as that of a copy, so the conflict stays. That also holds for the revert of a separation or of a migration. |
| 57877 | Competing moves had a conflict only on the old key's next row. Deleting that row ended it, and the revert of that deletion did not reopen it. | The deletion leaves a pending copy of the other move, and its revert puts back both records. |

### A general refusal does not help

Single rules converge slowly, so one that fails closed was built: a revert or merge was refused if it touched a record with competing moves or a suppressed row. Of the 14 stores from the seeds 50,001 and 53,001
that still failed, it removed two, 51488 and 55315, whose values a conflict holds anyway. It refused a request in 32 of 200 stores. Most remaining failures come from a commit that arrives after the request, or whose loss precedes the upgrade.
For that reason no check was built that a request keeps the values of open conflicts: of the stores that were read, it could have refused only 40104 and 51647.

## What remains

The goal of no silent loss is not met. In these stores, of all the sets, no conflict tells of the result:

| Stores | Reading | Why it has no rule |
|---|---|---|
| 50074, 39471 | The commits of format 3 show a deleted row once they meet: after a concurrent `restore`, or after two equal moves. In 39471 the conflict of the old key stays open. | Every commit involved is of format 3, and a store that already has them all must show the same after its upgrade. |
| 51179, 54778 | A merge of format 3 omitted a row that its branch had inserted and deleted. `keep` of the parent does not return it, or a restored branch inserts it again. | No node ever had a trace of the row. |
| 51322 | A refresh of format 3 lost a branch's deletion of a swapped row. The merge deletes its child. | The branch holds only the child's deletion, which equals a direct one. |
| 52918, 55208, 58357 | A resolution kept a row without repeating its values, and a concurrent `delete` of its conflict removes it. | The author of that `delete` had listed the row's values. In 52918 format 3 wrote that resolution. In the others a conflict without the values stays open. |
| 53463 | Competing moves left a row under two keys, and a resolution kept both. A concurrent key update changes one. | The resolution has made them two rows. |

A rule for store 51322 was [undone](format-3-refresh-loses-deletion-of-parent.md). Five others were shrunk again, and none had an attempt, for lack of time:

- 50074 needs only a sync after the upgrade, so no request can be refused. A rule must be in the frozen reader, and relate a `restore` under one key to a merged deletion under another.
- In 54778 the restored node merges its branch before its first sync. It then has the same disk and request as if the lost copy had never deleted the row, and that merge must open no conflict. The lost copy's merge
  arrives later, without an operation on the row. Only the two merges' settings show the overlap, as in the known issue of restored branches. A rule on their arrival is not excluded.
- In 39471, 52918 and 55208 the loss first shows in a sync too.

Of 200 further stores from seed 71,000, one fails with and without that rule: 71105 shows a child under a parent that nobody gave it. It is not traced.

The last survey, on f256dddd, had 3,000 new stores of each format from seed 61,000,000. None of format 4 failed. Of format 3, nine gained a `foreign_key` conflict at the upgrade, and five fail silently:
61000867, 61000907 and 61001265 undo a deletion, and 61002572 and 61002607 lack a child or its reference after `restore`. They fail on f602bef9 too. They are shrunk but not traced in the code. Read from their steps, each has a move of format 3:

| Store | Reading |
|---|---|
| 61000867 | Format 3 merged and reverted a branch's move of a row that the node had moved too. The branch then deletes its copy, which is related to none of the node's rows. |
| 61000907 | A branch's `REPLACE` meets a key swap of format 3, and a node that was restored from a backup merges it. The replaced row stays under its other key. |
| 61001265 | A move of format 3 is deleted, reverted and restored on one node, while another deletes the row under both keys by a resolution. The loss shows in a sync. |
| 61002572, 61002607 | `restore` returns the original of a moved parent, without a child that was deleted with its copy. |

None has a fix. Each would need another exception in the frozen reader or beside it, and the rules above show that each round of those left about as many failures in new stores.

In these a conflict is open, or holds the values:

| Stores | Reading | Why it has no rule |
|---|---|---|
| 30527 | A merge of format 3 delivers a move after an equal one, whose row somebody has given another key since. Only its values are in a conflict. | It wrote no live version to compete with. |
| 54861, 55918, 56115 | A withheld move or a revert left the original shown, and the copy is deleted with its children. The row's `delete` conflict does not hold those. | The deletion is not related to the original, or arrives later. |
| 39352, 40609, 41010, 41355, 41701, 51488, 52490, 53398 | A deletion, revert or merge hides a row that was shown. In 39352 that was another row's deletion, which repeated the record of a withheld revert. | A `delete` conflict holds the values. |
| 39105, 55315 | The revert of a revert or resolution leaves another state than before. The rows that differ are in conflicts; 39105 lacks one hidden value. | Not traced further. |
| 52222 | A merge shows a copy that was suppressed on its branch, under the parent that the branch gave it. Both keys have conflicts. | The oracle had never seen that reference. |
| 41835 | `separate` of one of two inserts of format 3 from a later insert moves both. | They have no tags. |
| 34572 | A key update of the key's next row takes the conflict of two competing moves to its new key. | The conflict is open, where the oracle does not look for it. |
| 35760 | A child is shown under another patient. | Format 3 had given it that parent before the upgrade, by an acceptance that does not say what it covers. |
| 33589 | Two rows that a resolution kept are missing. | The same node deleted them with SQL afterwards. The oracle's reason was not traced. |
| 35789, 36157, 38522 | A revert hides a moved row, or the row under its key. A `delete` conflict holds the values. | 38522 needs a change of the frozen reader, which takes a row that the revert wrote again for the moved one. |
| 37122 | A hidden duplicate follows the shown row to another parent. | No row of format 3 is needed for that, and the manual states it. |

About 8 of 3,000 stores of format 3 list a further `foreign_key` conflict after the upgrade. In each of the three that were read, a revert had left a pending reference with the shown value and another
parent. That conflict is right, and format 3 missed it. In 32605 one closes, because the shown row is the parent that the child meant. Stores 22225 and 24131 of format 4 gain an `update` conflict of the key,
because a key update now competes with each concurrent insert that it had not seen.

Of 6,000 stores of format 4, from the seeds 60,001 and 63,001, three showed [a fault of another fix](keep-hides-concurrent-insert.md), and four list other conflicts after the upgrade. Three fail when they are continued, and none has a move.
In 60561 and 65663 the revert of a deletion leaves another version in an open conflict than before. Those two are not traced, and 63184 is [fixed](revert-drops-value-of-returned-row.md).
After that fix, 1 of 3,000 from seed 66,001 failed, and is [fixed](separation-loses-withheld-deletion.md) too.

**Cost.** A merge or revert that deletes a row which has moved away scans that table once, and so does a `restore` of a move's original or copy. A merge into a store that is older than format 4 reads the parent of each child
that it writes. The rules for 5263, 31404, 32885, 10702, 50201, 52505, 39577, 55141, 54401, 56485, 57877 and 58087 can open a conflict that format 4 would not need. A key update of a row that format 3 had moved has one more mark.
A store of format 4 that hid a row as in 51647 shows it after the upgrade.

**Tests.** `TestSavedStoreRegressions`; `TestConcurrentCommitsKeepEarlierRowsInConflict`; the scripts `upgrade_merges_work_on_rows_that_format_3_moved`, `restore_duplicates_patient_that_format_3_renumbered`,
`key_update_hides_equal_move_of_format_3`, `branch_changes_key_that_format_3_merged`, `insert_passes_for_move_of_format_3`, `separation_discards_row_that_format_3_moved`, `restore_omits_children_of_format_3_copy` and `revert_of_format_3_move_returns_deleted_copy`.

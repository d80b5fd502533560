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

## What remains

With all those rules, 10 of 3,000 further stores from seed 39,001 fail when they are continued, and none shows other tables after the upgrade. So the goal of no silent loss is not met.
39352 and 40104 lose a write in a revert, 39577 returns a deleted row, and in 39471 a row has a reference that the oracle attributes to nobody. Those four are not traced to a cause, nor are
three displaced edits, two inexact undos and one incomplete separation. These of the earlier stores still fail:

| Stores | Reading | Why it has no rule |
|---|---|---|
| 30527, 33231, 38257 | A move arrives after an equal one, whose row somebody has given another key since. It opens no conflict. | The later author had seen that key, and no value is lost. The late move wrote no key version to compete with. |
| 34572 | A key update of the key's next row takes the conflict of two competing moves to its new key. | The conflict is open, where the oracle does not look for it. |
| 35760 | A child is shown under another patient. | Format 3 had given it that parent before the upgrade, by an acceptance that does not say what it covers. |
| 33589 | Two rows that a resolution kept are missing. | The same node deleted them with SQL afterwards. The oracle's reason was not traced. |
| 35789, 36157, 38522 | A revert hides a moved row, or the row under its key. A `delete` conflict holds the values. | 38522 needs a change of the frozen reader, which takes a row that the revert wrote again for the moved one. |
| 37122 | A hidden duplicate follows the shown row to another parent. | No row of format 3 is needed for that, and the manual states it. |

About 8 of 3,000 stores of format 3 list a further `foreign_key` conflict after the upgrade. In each of the three that were read, a revert had left a pending reference with the shown value and another
parent. That conflict is right, and format 3 missed it. In 32605 one closes, because the shown row is the parent that the child meant. Stores 22225 and 24131 of format 4 gain an `update` conflict of the key,
because a key update now competes with each concurrent insert that it had not seen.

**Cost.** A merge or revert that deletes a row which has moved away scans that table once. A merge into a store that is older than format 4 reads the parent of each child
that it writes. The rules for 5263, 31404, 32885 and 10702 can open a conflict that format 4 would not need.

**Tests.** `TestSavedStoreRegressions`; the scripts `upgrade_merges_work_on_rows_that_format_3_moved` and `restore_duplicates_patient_that_format_3_renumbered`.

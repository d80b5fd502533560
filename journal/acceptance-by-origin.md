# An acceptance covers references by origin

## Problem

`keep` of a `foreign_key` conflict covered every reference to the identity of the old parent. Concurrent inserts of one key share an identity, so a late reference to
another patient was joined to the new parent without a conflict. A correction of the oracle had excused that shape, and is undone.

## Options

| Covered | Result |
|---|---|
| The parent's identity | The wrong parent above; seeds 41047858 and 83016152 |
| Its identity and tags | Not built. Default tags follow from the old parent's record, which the marks of a child's index entry cannot depend on. |
| **The origin of each reference that the author saw** | Both seeds pass, and no scenario changed. Every rewrite keeps the origin. |

The cost: a late, equal reference to the same old parent now reopens the conflict too. An acceptance has no origin of its own, so giving it default tags
made a revert change its meaning (`TestRandomHistories`, seeds 20, 930 and 1235).

## Other corrections

| Seeds | Fault | Rule now |
|---|---|---|
| 83023421, 83040818, 83041644 | The revert of a `restore` took a child that stayed in a conflict for an insert, and deleted it. | That conflict stays while the parent does. |
| 83030480 | A row returned without its child once its second deletion was undone. | `restore` undoes a hidden child's deletion only if that removed no children of its own. |
| 83035116 | Undoing a revert undid an earlier one that it had seen. | Only concurrent reverts of an insert are one deletion. |
| 53001747, 83041372 | The oracle's: it gave a new parent to a child that a transaction had left in its conflict. | It keeps the original parent. |
| `TestRandomHistories` 473, 578 | A revert that exchanged two deletions hid an edited row. | That deletion is withheld like any other. |
| 388, 529 | A copy of a separated insert decided the row's key and parents. | It is ignored, as a stray is. |
| 74, 794 | `restore` read a parent's strays, or hid it behind another returning row. | It reads the shown row, and a returned key is taken. |
| 545, 1220 | `keep` wrote nothing beside concurrent acceptances, or showed a hidden duplicate. | It replaces them, and the duplicate stays hidden. |
| 740, 1064 | A revert wrote references that disagree as one. | It writes each. |
| 534; `TestPolicyHistories` 95, 326 | The tests': another row's or insert's conflict has the resolved one's ID. | They compare the row and the versions too. |
| `sums_of_separated_rows`, `sums_in_deleted_rows` | A late difference stayed in the old row, and a revert in a collected row was lost. | The first is an `update` conflict, and the second is refused. |

## A second reading

`historytest.ConflictState` had excused any remaining conflict of another row, and any new reason after `restore`. It now excuses the first only for a constraint after `delete` or `separate`,
and for a `foreign_key` conflict only a parent that returns with a collision. Both corrections of the oracle stand: one keeps checking the original parent, and the other ends fewer references than before.
Four scenario lines list another deletion, or one as pending; their tables and values are unchanged.

`meshbench return --scale 0.1 --edit-rate 50`, in five alternating pairs on a busy machine, took 0.95 to 1.13 CPU seconds on the laptop before and 0.97 to 1.13 after. The server took 0.40 to 0.48, and 0.44 to 0.49.

| Seeds | Fault | Rule now |
|---|---|---|
| 120006773 | A deletion was restored and then reverted. The revert of the `restore` took the second return for a copy of its own, deleted the row, and dropped the prior value. | A revert that finds its row shown has still returned it, so that deletion is withheld. |
| 41039572 | The oracle's. An update of a collision stays with the old row, so the separated one shows the prior value already, and its revert changes nothing there. The deleting node had seen that value. | The value is a fact of the separation, where it had been nobody's, and not one of the revert. |
| `TestRandomHistories` 1446 | The deletion that `delete` adds to a hidden row had no tags, so it seemed to mean an insert that was separated concurrently. | It has the tags of the deletions that it confirms. |
| 300, 1027 | `choose` of an occupied key hid the other row. The seeds no longer reach that, which looked like a fix; `chosen_keys` does. | It is refused. |
| 769 | `separate` wrote nothing for a child that two nodes had given to different inserts. | It is refused. |
| 1707 | A revert wrote two copies of one reference as one, although a separation had given one another parent. Their conflict closed. | Copies that mean different parents stay two. |
| 1648, 1801, 2169 | The test's. A late reference that `separate` moves to the separated row can lack its parent, in a conflict. | It allows that for a separated row which the resolution wrote. |
| `TestLazyValueHistories` 144 | The simulator's. Its prediction of a write had no tags, and so was a stray. | The prediction has the row's tags. |

Another reader checked the three corrections of tests in that table, and changed none.

| Correction | Verdict |
|---|---|
| The prior value is a fact of the separation | Follows from the manual: an `UPDATE` leaves the replaced value in the collision, and stays with the old row. The value is still a fact, so its loss still fails. |
| A constraint conflict on a row that `separate` wrote | Follows from "a constraint that its rows break becomes a conflict". It covers only a changed, separated row of the resolved table. |
| Predicted writes have tags | Hides nothing new. The comparison of operations never included marks, and `checkIsolation` still requires that the written values are shown. |

### Saved stores

| Store | Fault | Rule now |
|---|---|---|
| 3563 | The children of a discarded insert passed to the other one when that returned. Both had tag zero, so no marker could name one. | The row returns with a new identity, so all its children are conflicts, also its own. Attributing them by epoch was not tried: it is a guess for any third author. |
| 5443 | A branch deleted a moved row whose old key had held a copy since. Its child was detached without a conflict. | A deletion that has not seen the move is pending, whatever the key has held. |
| 3298 | Undoing the revert of a replacement repeated the record of a concurrent move, which ended the conflict and showed the moved row. | A version that takes the place of a removal has that removal's record. |
| 12222 | A key version made competing moves visible without changing a presence. Suppression was not computed again, and `verify` failed. | The trigger includes whether moves compete. |

The first three fixes changed nothing for 3,000 new stores from seed 10,001: the same 30 failed with and without them. Those are 12222, six that list other conflicts after the upgrade, and 23 losses or
misplaced rows. Each of the seven that were read has a key update or an acceptance of format 3, and no two have one shape, so fixing them singly was not continued.

### Reports without a seed

Key updates beside 30,000 rows that one node had given new keys and another had deleted. CPU milliseconds of the server for each request, as the mean of 20 on a busy machine:

| The conflicts are of | Key update | Listing of 10 | Deletion and its revert | Resolution |
|---|---|---|---|---|
| Format 3, before the upgrade | 520 | 86 | 540 | 510 |
| Format 3, after it | 1 | 3 | 690 | 630 |
| Format 4 | 1 | 3 | 3 | 2 |

A revert or resolution still reads all such conflicts of format 3. No record says which keys lead to it, so a narrower pass would need a reverse index of the moves.

The scan that omitted a row was seen under format 3, whose merge and refresh have been replaced since. It did not recur in 3,000 seeds of `TestRandomHistories`, which compares each scan with the records.
Nor did it on running nodes of either format, in over 100 rounds each of 400 deletions on a branch, two of them withheld, with refreshes and a concurrent reader. The cache of empty ranges is
the only state that a scan has and a lookup lacks; reading it showed no race, because snapshots are made under the write lock.

## Surveys

| New `mixed` histories | From seed | Code | Failures |
|---|---|---|---|
| 4,000 | 130,000,000 | After the first three corrections of the second reading | 0 |
| 10,000 | 150,000,000 | After all above | 4 |
| 4,000 | 160,000,000 | After the next table, except its last row | 0 |
| 2,000 | 170,000,000 | After all below | 1 |

`TestRandomHistories` failed 2 of its first 1,500 seeds, 4 of the next 1,500, and 7 and 4 of two further sets of 600. Those eleven fail before the second reading too.

The last failure, 170001250, came from the new fact of a separation: it also covered the remaining row, whose values a concurrent `delete` had seen and discarded. It now covers only the separated row.

| Seeds | Fault | Rule now |
|---|---|---|
| 150000966 | Undoing a revert removed a concurrent cascade's key from its conflict. | A cascade follows only a reference that it has seen. |
| `TestRandomHistories` 3518, 3577 | `restore` wrote a reference under its own origin without tags. By default it meant a separated insert, so the cell showed NULL. | The reference stores the tags of the version that it replaces. |
| 3403, 3525, 3557 | `restore` and `gc` failed: a deleted, separated row had its insert but no key version, and its birth key is no key. | Its last key is that of its deletion. |
| 3960, 4026 | The revert of a `restore` wrote two copies of a deletion as one, and lost the tags that had opened the conflict. | Copies that removed different inserts stay two. |

### The revert of an edit of a discarded insert

Seed 4141 of `TestRandomHistories` lost the prior value of a reverted update. The first reading, that the row had been separated and deleted, was wrong: nothing had been separated.
A resolution had discarded the insert, and the return of the other one gave it a separation marker. The revert followed that marker to a record that did not exist, and wrote nothing.

| Option | Result |
|---|---|
| Recognize a discarded insert by its marker's priority | Not built. A revert also writes the marker of a real separation as derived. |
| Ignore every marker without a record | Not built. The revert of the discarded insert itself would then apply to the remaining one. |
| **Follow a marker only to an existing record; otherwise revert an edit in the old row** | The prior value is a stray, as if the revert had arrived after the marker. See `reverts_of_discarded_inserts`. |

That scenario showed a second fault: the revert of a difference listed the remaining row's total minus the difference, 18, for the prior total 1. A stray term now keeps its own result.
With the first correction, none of 600 `mixed` histories from seed 180,000,000 failed. With both, none of the first 1,000 seeds of `TestRandomHistories` did.
The conflict's reason still says that the insert has become a row of its own. The prior key of a reverted key update is listed as a version of the remaining insert.

## Open

In each of these, a conflict holds the values. Seeds 150002028 and 150002395 have since been fixed; [what is still open](bugs/open-undo-failures.md) has its own list.

| Seed | Reading |
|---|---|
| 150002028 | A deletion removes the insert from which a losing version's default tag follows, so that version counts as a stray. The revert does not demote it, and it is shown. Counting the deletion's tags would change every reader and the reference. |
| 150002395 | A `choose` is concurrent with a `restore`, so its value has both tags. After `separate`, both rows show it. |
| 150006293 | Probably the oracle's, as 41037939: the moved children were given to a third parent and deleted there, so they stay in `delete` conflicts. |
| `TestRandomHistories` 3582, 4129 | A revert puts a deletion in effect again although another revert has returned the row. Not traced. |
| 3592 | Probably the test's: after `separate` moves one insert of a child, the other, whose author saw both parents, keeps the conflict's ID. |

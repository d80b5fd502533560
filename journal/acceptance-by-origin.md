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

## Open

One of 8,000 new histories from seed 120,000,000 fails: 120006773, which is not traced. So does seed 41039572. In `TestRandomHistories`, `choose` of an occupied key hides its row (300, 1027), and the revert of a `restore` does not reopen the conflict of a separated insert (1446).

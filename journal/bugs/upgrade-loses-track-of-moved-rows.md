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

In 11213 no value was lost unseen: the row existed twice, and each resolution deleted one. It now takes another course, because the twin is in a conflict.

**Cost.** A merge or revert that deletes a row which has moved away scans that table once. The rules for 5263, 31404 and 32885 can open a `delete` conflict that format 4 would not need.

**Tests.** `TestSavedStoreRegressions`.

# Reverts in a row that has lost an insert

**Found by** the `collisions` survey: seed 33001783, and 2,500 histories from seed 50,000,000.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 50000461 | Dan's row showed Eve's values, and `separate` then closed its conflict. | Eve was separated while the row was deleted, and a resolution discarded Dan's values. The revert of the deletion, or `restore`, took Eve's values for those of the row. | A row whose column would have only strays stays in its `delete` conflict, and `restore` is refused with the remedy. |
| 50002261 | A reverted dose stayed shown, in a conflict. | A separation had repeated it as a reserve copy, which ranked above the prior value. | A revert of a shown row's cell removes the reserve copies of the values that it replaces. |
| 50001388, 50001421 | A revert failed with "row key does not match the table's primary key". | An earlier revert had repeated, in the separated row, a deletion from before the separation. It lacked the row's key. | It gets the key. |
| 33001783 | After a deletion and its revert, the hidden one of two rows with a key was shown. | The revert ranked a row by its first insert, and the table by its latest. | Both use the latest. |

A withheld revert of a separation also lost its conflict if another node deleted the separated row, although the insert was back in the old one. The rule for [store 58087](upgrade-loses-track-of-moved-rows.md) keeps it.

**Failed attempts.** Counting only the deleted row's own versions for 50000461 kept the row deleted although Dan's values had survived: without its inserts, they pass for strays if Eve has tag zero.
Removing the reserve copies also when a revert deletes the row emptied a conflict in which they were the only values, in 50000911 and 50001939.

**Tests.** Those seeds in `TestCollisionIntentHistories`; the last four cases of `testdata/reverts_of_separations`.

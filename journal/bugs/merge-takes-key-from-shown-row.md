# A merge or revert takes the key from the shown row

**Found by** a tester, a model, in three histories. Conflicts held all values, but the tables showed another row than before.

| History | Cause | Rule now |
|---|---|---|
| A branch inserts a row and moves it. Its node inserts the first key too. The merge moved the node's row. | Any key version replaces the birth key, even a pending one. | If the branch had not seen one of the row's inserts, the merge writes that insert's key above its own. |
| A merge brings a second row for a key, and also writes the presence of the shown row. | A row whose claim the change wrote again did not count as the key's holder, so the claims ranked in their author's order. | If the shown row is among the claims of a key, the rows that are new to that key come last. |
| The revert of a revert returns a row, and makes the shown row's claim pending again. | The same, and then two pending claims of one commit ranked by row ID. | The shown row's claim is then written as `derived`. |

Both rules change only new commits. The first at first also applied to another spelling of the same key, and changed what `key_spellings` shows. No row moves there, so it now compares the keys.
It also ran before `markMergedArrivals`, and so took the branch's own key update that format 3 had merged for an unseen insert.

**Test.** The scenario `held_keys`.

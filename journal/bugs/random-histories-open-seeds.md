# Three of 20,000 random histories failed

Found by `TestRandomHistories`. One was the product's fault, and two were the test's. All three are in `regressionSeeds`, and
`internal/testing/sim/testdata/reverted_resolutions` has a minimal history of each kind.

**Seed 18713.** Reverting `keep` for two spellings of a key did not reopen their conflict. The revert of a plain update of the spelling did
nothing either, and reported success. The key also held the insertion of an earlier row, which a third node had made concurrently.
`Draft.respellKey` took that version for a later edit of the spelling. It now ignores the insertions of earlier rows, for branch merges too. The fix
changes no format.

**Seeds 13368 and 13564.** Two nodes edit a cell, the row is deleted with the winning value, and `restore` shows the losing one. One revert of
the deletion and the restore then shows the winning value again, with the other in an `update` conflict. The test called that a displaced edit.
But it is the state before both commits, it is what two separate reverts give, and the manual describes it. Leaving the losing value shown
would keep the effect of the reverted restore. For exactly that pair of targets, the test now requires the deleted value to be shown and the edit to be held.

A later run failed 25 seeds, because other fixes had changed the histories:

| Seeds | Fault | Fix |
|---|---|---|
| 870, 1192 and 21 more | Reverting a `restore` left the rows shown, in `delete` conflicts. The restore had proposed values for a child whose key was reused, so that key's present row counted as a changed child, which keeps its parent. | A row with only such proposals counts as unchanged. |
| 16398 | Reverting a `restore` removed a value of an earlier row from its conflict. An older revert had written it, with the origin of the restored value. | A version of an earlier row that is older than the target does not stand for the target's. |
| 2035 | The test's, as for 13368, with a revert in the place of the `restore`. | The check covers that pair too. |

Run many seeds as several processes. One process with 20,000 seeds and `GOGC=400` grew to 110 GB.

A reviewer, a model, who did not write the change, confirmed the expectation for seeds 13368, 13564 and 2035, because the edit is concurrent with the
deleted value and had lost to it, two separate reverts give the same state, and the test requires both the exact shown value and the held edit.

**Cost.** No format changed; speed was not measured.

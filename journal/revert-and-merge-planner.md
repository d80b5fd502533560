# One planner for reverts and branch merges

This is the part of the [row identity redesign](row-identity-redesign.md) with the rules R5, R6, R7 and R9. The verdicts on failed histories are model-labelled.

## Problem

A merge compared the branch's row before and after its commits, and then inferred what had happened: which row was which, where it had moved, and which deletion had
detached a child. Seven passes over the plan made those inferences, and a revert had separate code for each shape of commit. Each fix added a pass. Most open bugs of branches were
losses of that inference, among them every one of a branch from a backup.

## Design

`merge.Planner` applies one change to one record. Its caller supplies a relation for each stored version: *expected*, *known* or an *edit*. `changeset` plans all records in parallel,
and then again those that another row constrains: a withheld parent, a detached child, an occupied key, or a private row whose values are needed.

| | Expects | Writes |
|---|---|---|
| Revert | The target's versions, and the copies of them that it had not seen | What the target superseded |
| Merge | Each version that the branch has had and has no more, and its copies in earlier merges | The branch's unmerged versions, under their private origins |

A merge's record names the private commits that it delivered first. Its revert needs that to tell the branch's inserts from the rows that the branch only returned.

## Where the first design was changed

| First design | Counterexample or reason | Now |
|---|---|---|
| A refresh applies each commit again under its own ID. | Reasoned, not built: the new store lacks the merged commits of the same epoch, and an unmerged schema change would precede, by its clock, the merge that it depends on. | One carrier, composed like a merge, with each version's origin. All seven bugs of restored branches pass. A row that the branch deleted and the node edited is shown on the branch, as it will be after the merge. |
| A merge expects what the unmerged commits superseded. | After a withheld deletion, the node has versions that a *merged* commit superseded, and each later edit on the branch would conflict with them. | The relation above, in the cells that unmerged commits changed |
| A loser must rank below the prior value, and a merge has none. | A branch that edits a cell with an open conflict would show the old loser. | Whatever had lost stays hidden, as in format 3. |
| A resolution's copy of a write is expected. | A revert would silently undo a person's choice. | A direct copy is an edit. |
| A row that holds a key always keeps it. | Undoing a revert exchanged the shown row and its hidden duplicate: 5 of 15 failures in 3,000 histories. | The holder yields if it ranked below the claim and the reverted commit had seen it. |
| Any deletion without a copy hides a stale copy. | `TestCopyMigrationOrders` loses rows when each node moves a part, or one has nothing to move. | A deletion counts as the migration's own if its author had copied other rows, or emptied the table. |
| A salvaged commit ranks as pending while its original is reverted. | A row's ranks would depend on a setting. A lower priority cannot tell that revert from the revert of an earlier write. | The repaired node reverts its copy when the revert arrives. That covers inserts and deletions too. Until then the copy is shown. |
| R9 concerns only deleted rows. | After a patient merge, an upsert of the survivor's allergy edits the moved row. The revert silently gave that edit to the other patient. | The revert repeats the row's earlier values as pending versions, so any such edit is a conflict. A cascade of the new parent's key is no edit. |
| Every return of a parent searches for its detached children. | That scans the child table. | Not built. A revert attaches only the children that its targets wrote. |

Wrong guesses on the way:

- Clocks and priorities do not show whether a target had seen a copy of its values. Four histories dropped values from a conflict until the planner asked the commit graph.
- A merge first looked for equal references to different parents itself. A later cascade can make them equal, which gave 3 of 4,000 histories a wrong parent. The reader now compares the pending ones too.
- A pending deletion of a row that does not exist, which `repair` now writes, read as a live row of NULLs. `TestDamageIsNeverSilent` found it.
- No scenario has commits of format 3, so all passed while the revert of such a `REPLACE` left both rows deleted. Only the saved stores showed it.
- The script that compared scenarios skipped those whose only merge had no argument, 134 of 446, so "none differs" was reported too early.

## Commits of format 3

Failures among 2,000 saved stores that were upgraded and continued. The old rules fail 20. Other changes landed between the runs, so a difference is not one change's alone.

| Step | Failures |
|---|---|
| Withholding the deletion of a row that an old key update has moved | 54 |
| Returning a row that an old `REPLACE` had removed | 49 |
| Repeating the record of the last move in each new presence | 39 |
| Flagging the revert of an old key update like that of a copy (R7), so that a concurrent deletion is a conflict | 33 |
| The carrier of an old refresh as an origin, and fixes of resolutions | 21 |

## Speed

`BenchmarkLargeClinic`, 100,000 rows, three alternating runs on 6 cores of a machine with a load above 40. The times are noisy; the allocated bytes are not.

| | Format 3, s | Planner, s | Format 3, MB | Planner, MB |
|---|---|---|---|---|
| Revert of an update | 0.37 to 0.47 | 0.39 to 0.50 | 270 | 293 |
| Revert of an insert | 1.27 to 1.43 | 1.29 to 1.56 | 395 | 541 |
| Revert of a cascading deletion | 2.35 to 2.55 | 1.54 to 2.19 | 724 | 879 |
| Merge | 0.47 to 0.57 | 0.52 to 0.58 | 234 | 264 |

The review list first copied each row once per column, and read a tombstone that it did not need. The two reverts then allocated 674 and 1,376 MB.

## Changed tests

- A change that a branch has undone is a write, so deleting that branch needs confirmation.
- The revert of a key update no longer returns a row that was deleted since, unless R9 applies.
- R7 refuses four reverts in `reverts_of_copies` that the similarity tests allowed.
- `reverted_resolutions` has `delete` conflicts without values. Its table has only a key, and a third node's insert is hidden by a deletion, which format 3 did not report.
- `TestMergeDeliversDropConflictOfUnchangedValue` got its conflict from a key update and a concurrent edit, which now merge. It reopens an accepted drop instead, with the same value.
- `TestRandomHistories` lets `restore` open the conflicts of a collision or a hidden duplicate, and `separate` any constraint conflict. Its open seed 25021 now gives another history, and passes.

## State

Of the 4,000 `mixed` histories from seed 3000000, 5 fail, two of them probably by `separate`. Of those from 4000000, 1 failed before the last change. Open:

- Undoing a revert after equal patient merges on two nodes is inexact (3003915). So is the revert of a cascade over a hidden duplicate (`links` 2000956). Conflicts hold the values.
- The revert of a change to a row that was separated since is refused, and not redirected.
- The 21 saved stores were not all traced. Two hide an edit in a conflict after an old branch's merge (329, 429).
- The key of a row that a branch inserted and deleted reaches every node, and hides a concurrent insert in a conflict.

Probably errors of the oracle: a revert of several commits that returns a child rightly withholds its parent (1002031, 3002981), and an update in a collision supersedes
nothing, so its revert does not write again what a concurrent commit discarded (1001489, 4002588).
In 3001687 a row returns to its first patient although the survivor's key update had cascaded to it, which the oracle counts as a write.

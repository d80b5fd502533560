# An oracle of what authors meant

## Problem

The simulator compared the product with a second implementation of the same rules, so a wrong rule passed.

## Design

The oracle sees only tables and conflict details, around each request. Every value is unique and every row has a constant tag.
A request creates facts (a value on a row, a deletion or key update, a kept row, a child's parent) and ends only facts that its
node held and that it was entitled to end. Each live fact must be shown or in a conflict, on every node after every step.

It drives the nodes through SQL, because an operation of format 1 cannot express a key update. The same files therefore run on b727b5d.

## What it found after the known cases were fixed

| Area | Loss |
|---|---|
| Key updates | A restore of a parent, a deletion by resolution, `keep`, and the revert of a revert each forgot where a row had gone. A branch that moved a row twice recorded the key in between. A move dropped the mark of a computed value. |
| Drops | A losing value vanished when the winning one was edited concurrently with the drop. `keep` of a deletion discarded the values of a schema conflict. |
| Reverts | A revert removed an equal value that its target had left in place, or another resolution's deletion. Undoing two partial undos left a row without values. |
| Merges | A second merge removed the first one's pending value, or passed a key as an update. A branch's deletion overrode an affirmation. |
| Restores | A live version without values made a restored row all NULL. |
| References | Children in a dropped table went to a key's new row when the drop was undone. |

## What longer runs found

Most rare losses had one cause. A key holds only the record of its last move, and some step that rewrote the presence dropped it.
`internal/testing/sim/testdata/key_updates` and `decisions` have the scenarios.

| Loss | Rule |
|---|---|
| A late deletion of a moved row raised no conflict after a restore, a `keep` or a reverted merge. | The record stays, marked as copied. A new generation for the copy was rejected: its late edits and children would all conflict. |
| Equal moves of a key's second row hid the conflict over its first. | A record holds a checksum of the one before it. A list would grow without bound. |
| A revert undid a resolution that also stood for a key update, or returned a shifted row that was deleted since. | Both are `delete` conflicts. |
| A merge followed a reverted move, or delivered one of several competing moves. | It follows the last move, and delivers all. |
| A restore or key update superseded somebody else's pending deletion. | It is written again. |
| A dropped column's value left its conflict, because it looked like one that a restore only carries along. | A value is carried only if the drop had seen its origin, its row is shown and nothing competes with it. |
| An erasure closed a conflict that it had not seen. | Accepting a drop decides only the versions that it rewrites. |
| A restore gave a child the other row that was inserted under its parent's key. | It is refused. |
| Undoing a revert removed an equal value of another commit, and a restore showed a row without values. | A pending write expects only its own version, and a live version needs values to name the restored row. |

## Exemptions

Four of seven excused real losses or were unnecessary, and are gone.

| Former exemption | Now |
|---|---|
| A branch's deletion that is in effect on the node adds nothing. | The merge adds a second deletion. Naming the versions that the first had superseded was rejected, since collection can have removed them. |
| An affirmation ends when its key passes to another row. | It stays, as a `delete` conflict. The first version of this rule let a revert delete the new row, which 40,000 histories found. |
| A row that is given a key with shown children adopts late ones. | See [row identity](row-identity.md). |
| A reverted value of a dropped column needs no conflict. | The rule for carried values covers it. |

Three remain, because each is a decision of somebody who was shown the conflict:

- Two rows whose values compete under one key are one row. That includes a row and the key's previous one, so once both tags were in a
  conflict, the oracle would miss a value that passes between them.
- Restoring a row under a key that it had left, or keeping two competing key updates, makes a second row. A deletion of one does not affect the other.
- Deleting a row decides all of its conflicts that the user has listed.

## Where the oracle was wrong

| Seed | History | Error |
|---|---|---|
| 3022807, 4524904 | A restored copy is deleted, or moved on. | It applied the rule for copies in one direction only, and only under the copy's first key. |
| 4139529 | `choose` shows another tag. | It recorded a deletion. |
| 4214579 | Two rows show one value, and one is deleted. | It expected the revert to restore the value on both. |
| 4537003, 5318380 | Two nodes move a child alike, and one accepts a new parent. | It treated the equal references as two facts. |
| 5105010 | A merge that accepted a parent is reverted. | The revert did not end the reference. |
| 5324956 | Two copies exchange their keys. | It saw no change. |
| 5514892, 5702730 | A revert of a dropped value is reverted. | It did not know that the first revert had written the value. |

## Where the checks were too loose

Some of those corrections exempted more than their history needed. These were narrowed:

| Exemption | Now |
|---|---|
| Any write that closed a `foreign_key` conflict chose the parent. | It must change the child's parent, or resolve that child. A mutant in which every update of a visit accepts the present patient passed 600 histories before, and fails seed 229 now. |
| A revert or merge that changed a child's parent ended the reference. | Only a transaction does. |
| A key swap ended the locations of all copies. | Only those under the two keys. |
| Undoing a revert ended every fact with a value that it had repeated. | Facts that conflicts held before it remain. |
| Any write of a child could be refused once its parent's value had passed on. | Only a write of the reference. |
| An equal value in any generation stood for a hidden edit. | Only one of the same row. |

The oracle does not require a conflict between the deletion and the key update of a restored copy.

## Results

On b727b5d, 93 of 500 histories failed the first version of the oracle. Each run below used new seeds, and its failures were fixed before a later one.

| First seed | Histories | Failures |
|---|---|---|
| 3,000,000 | 50,000 | 9 |
| 5,300,000 | 40,000 | 8 |
| 5,500,000 | 50,000 | 3 |
| 6,000,000 | 50,000 | 2 |
| 6,100,000 | 50,000 | 0 |
| 6,200,000 | 50,000 | 0 |
| 6,300,000, on e6aa28c | 50,000 | 0 |
| 10,000, with the narrower oracle | 4,200 | 1 |
| 8,000,000, with the narrower oracle | 50,000 | 0 |
| 9,000,000 | 50,000 | 4 |
| 11,000,000, on bc6de4d | 50,000 | 0 |

Seed 13674 was a loss: a branch and its node made the same change, the branch was refreshed, and the node's revert then undid both.

The run from 9,000,000 was meant only to confirm the one before it. All four of its failures were the product's:

| Seed | Cause |
|---|---|
| 9008546 | A refresh reduced a branch's `REPLACE` to pending values, so a later key swap opened no `delete` conflict. |
| 9029934 | A merge superseded a dropped column's shown value, then found no conflict left, and superseded the losing value too. |
| 9048812 | A merge gave two equal computed values one origin, so they agreed. The lower one now keeps its branch commit as its origin. `repair` clears origins that it does not know, so by our reading it would close that conflict if it rewrote the merge. |
| 9049058 | A revert took its target's value in a later generation as proof that the row had been restored, although a resolution can give that value to another row. |

A clean run of 50,000 therefore proves little, and more failures are likely. A history takes 60 ms of CPU time, and a process runs one at a time: 40 processes on 16 cores ran 50,000 in about five minutes.
Replay one with `go test ./internal/testing/sim -run '^TestIntentHistories$' -seed SEED -histories 1`.

## A wider workload

Testers then found losses that the oracle could not express. `TestWideIntentHistories` has three tables; a reference to a primary, `UNIQUE` or
composite key, with each `ON DELETE` action; retypes with values that do not fit; frequent collection; restored backups with their branches; and
reverts of reverts and of several commits. The first workload's histories are unchanged. Both get these checks:

| Check | Limit |
|---|---|
| A child that a transaction removed only with its parent is back whenever the parent is, and under no other. | As the manual says, not if somebody decided about the child, if a branch inserted and removed it, or if the parent is shown by a key update or its revert although the deletion stands. |
| A shown reference is one that somebody wrote, and a written one is shown or in a conflict. | |
| The revert of any commit, not only of a transaction, puts back what it removed. | |
| The revert of a node's last commit gives the state before it. | If the node had conflicts, a cell can be in a conflict instead. The manual promises more: such a revert can leave a row hidden, or show a value that had lost. |
| A revert or resolution on a node that has pruned history is refused, or equals that of a store with all commits. | Merges are not compared. |

A value is recognized by its digits, so the oracle does not see whether a retype shows `'007'` or `7`.

| Build | First seed | Histories | Failures |
|---|---|---|---|
| be1e750 | 1 | 1,000 | 40: 30 parents without their children, 8 references that nobody wrote, 1 undone deletion, 1 lost value of a retyped column |
| d62cfd5, before the fixes below and with some errors of the oracle | 1 | 4,000 | 15 |
| 1332cf3 | 20,001 | 5,000 | 5 |
| c403751 | 60,000 | 3,000 | 3 |

It found these bugs, which are fixed:

- A merge [deleted the children of a moved parent](bugs/branch-merge-deletes-children-of-moved-parent.md), [replaced a kept parent's child](bugs/branch-merge-replaces-child-of-kept-parent.md),
  and [lost a reference](bugs/branch-reference-with-equal-value-lost.md).
- `restore` [omitted a moved row's children](bugs/restore-of-moved-row-omits-new-children.md), [overwrote a reference](bugs/restore-overwrites-reference-of-child.md),
  [attached a child to another row](bugs/restore-attaches-child-to-later-row.md), and [failed after an exchange of keys](bugs/restore-of-swapped-row.md).
- [A third revert undid a deletion](bugs/third-revert-undoes-other-deletion.md).

Of the last five failures, one was fixed afterwards, three are among the README's known issues, and seed 22596 passes since [a revert marks the row that it returns](bugs/repeated-revert-shows-deleted-row.md). Three kinds from an
earlier run, from seed 10,001, were fixed later. `TestWideIntentRegressions` replays them:

| Seeds | Result |
|---|---|
| 13202, 14839 | Full history refuses a `restore` that a node accepts after `gc`. Among deleted rows with one `UNIQUE` value, it seems to take the last for the parent, not the child's own ([fix](bugs/restore-takes-last-holder-of-unique-value.md)). |
| 15638 | A merge keeps a parent and deletes its child in a table that the node has dropped. Undoing the drop shows the parent without it ([fix](bugs/merge-deletes-children-after-node-drops-foreign-key.md)). |
| 14263 | After `gc`, `restore` opens an `update` conflict for a child that two commits had detached, which full history leaves alone ([fix](bugs/late-restore-attaches-separately-detached-child.md)). |

A reviewer, a model, who did not write the change, confirmed the three exemptions that came with the wide workload, because 300 histories of the
narrow one pass without them. `recordDuplicateDeletion` also covered a resolution that changed the parent's key, and no longer does; 400 wide
histories pass.

A reviewer, a model, who did not write the change, confirmed that the reference expects no conflict between equal values of a `mesh:merge=max` column,
because `IsComputed` marks a restored maximum there, and different values of different rows still conflict.

Sixteen further seeds were traced. Five are fixed: [53714](bugs/bulk-delete-shows-row-without-values.md), [46683](bugs/discarded-move-closes-conflict-of-kept-row.md),
[52947](bugs/restore-discards-equal-reference-to-other-parent.md), and [33203 and 37375](bugs/widening-closes-conflict-of-dropped-value.md).
`TestOpenWideHistoriesStillFail` replays the others, and 40259.

| Seeds | Wrong | Cause |
|---|---|---|
| 62446 | product | A deleted row [is shown under a key that two rows got](bugs/shared-new-key-shows-deleted-row.md), without its child. |
| 30185 | product | Two reverts of different commits put back one value. Undoing one removes both, so the edit that returns is in no conflict with the value that it had replaced. |
| 36791, 50817, 60799 | product | `gc` removed a deleted row before a concurrent insert of its key arrived. `restore` shows the insert, without the `update` conflicts with the deleted values that full history opens. |
| 45031, 52847, 60574 | product | A resolution repeated a deletion whose record `gc` removed, concurrently with the row's return. `restore` shows a later value, where full history shows the one before the first deletion. The first two seeds no longer reach this, since a missing parent returns with its edit. |
| 53277 | product | After `gc`, `restore` opens a needless conflict between a revert's value and the value that it had replaced. |
| 53476 | oracle | A `restore` returned the row while its table was dropped, as in the next paragraph. |
| 36384 | oracle | One commit reverts a deletion and drops the table again. The oracle saw the row in a `delete` conflict before it, and does not see that the commit ended that conflict. |

Seeds 35667, 40259 and 47540 report an undone deletion in a dropped table. In the first two, which were traced, a `restore` had returned that row with its
parent while the table was dropped, as the manual says. The oracle observes only live tables, so it seems to miss that return. It was left unchanged.

A reviewer, a model, who did not write the change, confirmed the move of seeds 13202, 14263, 14839, 15638 and 22596 to `TestWideIntentRegressions`, because they must
now pass, and the intent oracle is unchanged.

A reviewer, a model, who did not write the change, confirmed the same for seeds 52947 and 53714. Seeds 70519, 71711, 72215 and 72465 are the failures among 3,000 histories from 70,000.
They fail on dce91a5 too. [72465 is fixed](bugs/second-merge-replaces-kept-row.md), and `TestOpenWideHistoriesStillFail` replays the others.

| Seed | Wrong | Cause, from reading the trace |
|---|---|---|
| 70519 | product | `gc` pruned an edit before a concurrent deletion arrived, so `restore` opens a needless conflict with the value that the edit had replaced. The README lists it. |
| 71711 | oracle | `choose` gives a deleted row's tag to the key's next row. The oracle then expects a late deletion of the first row to affect the second. |
| 72215 | oracle | A `restore` returned the row with its parent while its table was dropped, as in 53476. |

Of 1,200 histories of `TestIntentHistories` from 70,000, two fail, also on d66b3e67. Seed 70371 is of the kind of 30185. In 70885, `restore` after `gc` opens an
`update` conflict that full history does not.

## One oracle for two sets of merge rules

An hour of ordinary clinic use found seven faults in ec7ec5d8 that the oracle had missed in several hundred thousand histories. Its workload had no
foreign key inside a primary key, and most of the faults left the value *in a conflict*, which excused anything. The oracle also had to compare
format 3 with a redesign of the rules, but its tests read rows through the store, and stopped whenever `sim/reference`, a copy of the rules, disagreed.

A second oracle would have lacked the corrections above, and drops and retypes. So this one was extended, by an author who read the redesign's description and none of its code.

| Change | Reason |
|---|---|
| It reads tables with SQL, and a survey does not use the reference. | The same files build on both sets of rules. |
| Each step of a survey has its own random stream. | Both builds draw the same statements after their states differ, and shrinking can omit a step. |
| The `links` workload | Keys with one or two foreign keys, saved lists, patient merges on one or two nodes, colliding inserts with children, writes of a losing value |
| A reference belongs to a row, not to its key. | An edit can follow a key update. |
| Every input of the oracle is an event that can be saved. | A later build continues a history of format 3 with all of its facts. |

These checks judge one request on its own node, and accept no conflict in place of the result. `TestIntentCases` has the seven faults, each with a control that passes.

| Kind | Check | Faults |
|---|---|---|
| unlisted deletion | A resolution deletes only the rows of its conflicts, and their children. | 2 |
| missing child | As before, but a decision that the deleting transaction had seen is no longer an excuse. | 1 |
| missing moved child | Reverting a patient merge returns the link rows, even if they were deleted under the survivor. | 1 |
| inexact undo | The immediate revert of a transaction is exact, also beside open conflicts. | 1 |
| incomplete revert | So is a later one, if nobody else has changed its rows. | 1 |
| displaced edit | A merge or revert hides no value that the merged or reverted work had not seen. | 1 |
| revealed row | A transaction makes no hidden row appear. | New: `links` seed 289 |
| incomplete separation | `separate` gives two rows, each with its own children. | |

### Errors of the wider oracle

Shrunk traces on both sets of rules showed these. All verdicts are model-labelled.

| History | Correction |
|---|---|
| An `UPDATE` adopts the losing value of the key's previous row. | It replaces that fact. |
| One revert undoes a key update and the row's insert. | The row need not return. |
| `delete` decides a pending deletion under the row's old key. | Allowed if somebody asked for that row's deletion. Allowing every pending deletion hid one of the seven faults. |
| An edit of a `UNIQUE` column keeps a row whose insert is reverted. | Changes are found in all columns. |
| `restore` exchanges two rows with one key, or a drop removes a column of the hidden one. | The first writes no value. The second has seen it. |
| The undo of a revert exchanges two rows with one key. | Allowed, as an exchange of two values in a conflict is. |
| `delete` names one of two rows under a key. | It decides only the conflicts that close. |
| A parent returns, while a second deletion still hides its child. | The child's cascaded deletion is undone. |

The last also corrected wide seeds 40259, 53476 and 72215, which were listed above as the oracle's errors and are now regressions. The stricter checks fail
seeds 22 and 111 of `TestIntentHistories` on format 3, with an unlisted deletion.

### Results of format 3

The `mixed` survey failed 131 of the 10,000 histories from seed 1,000,000, on ec7ec5d8's code. It took 8 minutes on 4 busy cores.

| Kind | Histories |
|---|---|
| unlisted deletion | 36 |
| missing moved child | 35 |
| inexact undo | 25 |
| incomplete revert | 17 |
| revealed row | 6 |
| missing child, wrong parent | 4 each |
| displaced edit | 2 |
| lost write, lost reference | 1 each |

Eight of the rare ones were read, and some of each frequent kind from other seeds. In 1003429 and 1007887, "a reference that nobody wrote" may be the oracle's error.

2,000 unfinished histories of format 3 take 142 MB. 1,990 have a branch, 1,412 a backup, which is a disk image, and 1,871 unsent commits. Under 8d8eddd4, which has version 4 and
the old rules, all showed the same tables and conflicts, and converged. 20 had a loss when continued. 25 had one before the upgrade, and continue without the oracle.

### Limits

- Every row has a tag, so there is no link table of only key columns, and no list that is saved with equal values.
- Colliding inserts count as one row even after `separate`. Only the separation itself is checked for exchanged children.
- The checks of reverts apply only without concurrent changes. Needless conflicts and refusals are not counted.
- Branches get only SQL, and are judged at their merge. A survey does not compare a pruned node with full history.
- A history ends at its first loss, so a frequent kind hides rarer ones.

### Memory

20,000 histories of `TestRandomHistories` had grown to 116 GiB. Package `testing` keeps a parallel subtest until its parent ends, and with it the stores that
its cleanup functions refer to. With sequential subtests on several goroutines, the peak of 100 and 400 histories fell from 922 and 2,854 MiB to 195 and 213 MiB.
A survey also starts a new process after 50 histories, and counts a crash as that seed's failure.

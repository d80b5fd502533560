# Row identity: a row keeps its ID, and causes are recorded

## Problem

Until format 3 a row was its primary key. A key update deleted one row and inserted a copy, a revert gave a returning row a new generation, a
branch's merge rebuilt its change from two states, and `restore` guessed which children a deletion had removed. Each lost a fact that later code
had to infer, and 44 scripts of known bugs showed inferences that failed. Fixing them one by one did not converge. The plainest: reverting the
merge of two patients returned the patient without her allergies.

## Rules

| | Rule | Code in `internal/model` |
|---|---|---|
| R1 | A row's ID is its table, birth key and generation. A *record* holds all rows that were inserted under one key. | `merge/record.go` |
| R2 | A deletion covers a range of generations. An open range, or a *guard* under the row's present key, also hides concurrent inserts. | `merge/presence.go`, `merge/draft_record.go` |
| R3 | The primary key is a cell. Of live rows that share one, one is shown and the others are hidden duplicates. | `merge/row_key.go`, `merge/forwarding.go` |
| R4 | A version keeps its origin, a NULL names the parent whose deletion caused it, and a deletion records the row's last values. | `marking`, `cascade`, `merge/tombstone.go` |
| R5 | A merge composes the branch's operations. | `merge/branch*.go` |
| R6 | Reverts and merges share one planner. | `merge/planner*.go`, `merge/revert*.go` |
| R7 | A copied row is a new row. | `merge/copy_marks.go` |
| R8 | Every version records which concurrent inserts its author saw, so `separate` can part them. | `merge/tags.go`, `merge/separation.go` |
| R9 | The revert of a key update that changed a row's parent returns the row, even if it was deleted since. | `merge/revert_moved_row.go` |

## Decisions

**One stored type, and views.** `Record.SelectRow` returns a `Row` with one generation's versions and a copy of each deletion that covers it. The rules for
cells, groups, added columns and drops run on that view unchanged, and a record with one row is its own view. `Record` was at first an alias of `Row`, and
`IsShown` on a record with a closed marker was the usual mistake. It is now a type of its own with the same fields, so the view still copies nothing. That found one more such call, in the review list.

**No new annotation field.** Ranges and flags are an integer in the presence value, the key is a reserved column, and tags are marks. So neither the segment
codec nor the snapshot codec changed, and a first insert or deletion has the bytes that it had.

**Most versions store no tags.** A tag on every version, and a parent's tag on every reference, would send each operation of a table with explicit keys through the
annotated path of the codecs. Instead a tag is a hash of the insert's epoch, announced by one bit, and a version without tags means the insert of its own epoch, or else tag zero.
Zero is a real tag, which can be separated from any other. So a store that holds only its own node's commits inserts with zero, and edits of an initial load need no marks.
The cost: two inserts with zero cannot be separated. That takes a node without any commit of another, and its own restored backup.
An edit or child of a row that another epoch inserted under an explicit key takes 9 more bytes. A large commit gets a new epoch, so it always stores its tags.

**Formats 1 to 3 are one view.** While a record has an old presence of generation `g > 0`, the generations up to `g` form one row, which the old conflict rules read as before.
Treating them as rows of their own would have changed conflict kinds and IDs at the upgrade.

**Guards are added at commit.** SQL, reverts and resolutions all delete moved rows, so `marking` adds the guard for all three. It adds none if the same commit inserts the key.

## Where the design was wrong

| Design | Counterexample | Rule now |
|---|---|---|
| A child that was removed with its parent returns, as a hidden duplicate if its key is taken. | Its own children then refer to the other row, so the commit broke a foreign key and the parent could not be restored at all (`restored_children`). | Such a child, and any child with such an ancestor, stays deleted in a `delete` conflict. |
| During a collision, `UPDATE` discards only versions with all tags. | In a `max` column, an update to a lower value was not shown by its own node (`TestHistories`, seed 4). | It also supersedes the greater values. `separate` is then refused. |
| A child of a collision is a `foreign_key` conflict like any other. | A local commit may not open one, so restoring a row with a collision was refused (`restored_key_holders`). | It is listed, and refuses no commit. Nor does a hidden duplicate. |
| A write supersedes the losing versions with its own value and mark. | The mark is known only at commit. | It supersedes those with its value, except a NULL reference. |
| `restore` writes the values that it shows as `direct`. | By rank, an offline edit that arrives later would lose to the value from before it. | Only a pending edit that it shows becomes `direct`. |
| A key that contains a UUID needs no tag. | Two nodes often insert the same `(patient UUID, allergen)`. | Only if the key has no foreign key. |

Two assumptions of the old code failed too. A tombstone held one version for each column, which lost the values of a second insert that a second deletion had removed
(intent survey, seed 956). And `derive` took an index entry without marks for a new parent that opens no conflict, but a key can now return to its first row.

[The planner](revert-and-merge-planner.md), [the forwarding index](forwarding-index.md) and [insert tags](insert-tags.md) have their own entries.

## Changed tests

About 145 of 660 scenario cases changed their expected output, mostly because a key update no longer makes a copy. The authors of the rules accepted them, and a second
reviewer read the changes. The intent oracle's checks are unchanged. These checks changed their meaning:

- `restored_children`: the descendants of a child that stays in a `delete` conflict have no conflicts of their own. They return with it, and `gc` retains them.
- `TestRestoreFindsParentByUniqueColumn`: the child follows its renumbered parent, where format 3 refused. A `restore` of a detached child after `repair` succeeds too.
- `TestReferenceMarksOfFormat2IdentifyTheirParents`: a revert leaves pending the deletion of a parent that a child has accepted, where format 3 gave the child a conflict.
- `TestHistories` compares operations without their presence flags and guards. It and `TestRandomHistories` let a commit open the `foreign_key` conflict of a collision.

## What random histories corrected

The first build failed 22 of 10,000 intent histories. Grouping them by symptom misled: four seeds of "a child stays NULL after a merge's pending deletion" had nothing to do
with merges, and shared their cause with three others. Shrink and read each trace. `TestSurveyRegressions` replays the seeds below.

| Seed | Fault | Rule now |
|---|---|---|
| 1001489, and 16 more | An update of a collision superseded nothing, so its revert wrote nothing, and a concurrent deletion's conflict was empty. | The update supersedes what it shows, and repeats it as pending. Its revert is then an ordinary one. Inferring the hidden value at the revert was rejected: it depends on retained history. |
| 1006687 | Opposite separations left a row of NULLs. | A row whose inserts are all separated is *vacated*, and not shown. A separation affirms the old row, because only a presence holds the key's spelling. |
| 7001508, 1007170 | A row returned with an insert whose values were discarded, or showed that insert's late edit. | A sole value gets all tags. A discarded insert is marked as separated in every table. |
| 1001925, 7009609 | A key update or `keep` that was concurrent with `separate` missed the new row silently. | The marker names the shared edits that it saw. Any other is an `update` conflict. |
| 1002763 | So did a deletion with default tags. | A deletion stores its tags, since it removes the inserts that the default follows from. That adds a mark to the deletion of a row of its own epoch; the cost is not measured. |
| 7000506, 7003575, 41028505 | A loser that equalled the reverted value counted as an edit. | It is a loser if it ranks below the prior value, and is older than that or was seen by the target. A revert demotes a direct loser that equals the prior value. Letting the undo demote it instead displaced a shown edit in 14 of 1,000 `TestRandomHistories`. |
| 41014196, 41017786, 54001181 | A revert withdrew a value that its target had only repeated. | Neither an effective copy, nor that of a demoted edit, stands for a pending repetition. |
| 7000712, 41016140 | A child had the union of two concurrent parents, or was adopted from a hidden duplicate. | Acceptances must agree, and only a shown parent passes its children on. |
| 7003117, 41002922, 7007718, 41006265 | `restore` missed a child, or joined it to another row. | It reads the parent that the child had accepted and that of each insert, and repoints parents before their children. |
| 83006101, 83047173, 83049891 | An acceptance covered a late, equal reference that meant a third row. | It records the parents that it covers. Recording the versions that it saw was rejected: reverts, merges and `restore` write those again. |
| 83048397 | `restore` gave a child the key of its parent, a hidden duplicate. | A hidden duplicate is a missing parent under any key, so that `restore` is refused. |
| 55000237 | The first insert of a key adopted no orphan that had meant a moved row. | Every insert of a missing parent adopts the orphans that it sees. |

With the last three rules, which were surveyed only together, none of 1,500 histories from seed 91,000,000 fails. At the earlier rate that shows no regression, and no gain.

A revert now follows a separated insert: the planner hands that part of its target to the other record (`revert_separated_row.go`).

### Reports without a seed

| Report | Result |
|---|---|
| A bundle's deletion hides a row that was inserted after its node's repair | An open range beside its own closed copy hides only the rows that its copies name (`salvaged_deletion.go`). Applying that to rewritten deletions too was not tried; `keep` closes the range instead. |
| `REPLACE` under a `unique` conflict deletes the other patient | Refused |
| Two nodes store an equal, too low `COUNT(*)` | Computed if the session has written the counted table. Marking every total would give a conflict for each row of a migration that two nodes run. A recount on another connection is missed. |
| A keyless `CREATE TABLE ... AS SELECT` on two nodes doubles the rows | Now [two tables and a conflict](bugs/keyless-copy-doubles-rows.md) |
| A child of a branch's inserted and deleted parent stays NULL; the revert of a merge misses its restored edit | Right under format 4 (`merged_restores`) |
| A scan omitted a row with a pending deletion | Not reproduced. `TestRandomHistories` now compares each table's scan with its records after every merge and refresh. |
| Listing one key's conflicts scanned them all | The `delete` conflict of a moved row is stored under its last key. Only conflicts of dropped objects, and scoped nodes, still scan. |

## State

R1 to R9 are built. [The gates](row-identity-gates.md) has the surveys and their commands.

```sh
go test ./internal/testing/sim -run '^TestIntentSurvey$' -survey mixed -seed SEED -histories 1   # prints a shrunk trace
go test ./internal/history/branch -run TestRandomHistories -histories 1000
```

`TestRandomHistories` has three keys for each table, so most rows collide. A resolution must close its conflict, and may open a constraint's only in the documented cases that `resolutionStep` lists.
It allows three results that it took for displaced edits: a revert demotes the direct claim of the row that it hides, undoing a separation shows the value to which an edit had lost, and a merged separation makes an edit a stray.

Open at that time; [most are fixed](acceptance-by-origin.md):

- An acceptance also covers a late reference to a concurrent insert of a covered parent, since both inserts have one identity (`kept_parent_covers_other_insert`; by their traces, 41047858 and 83016152).
  It would have to record tags too. A reference's default tags follow from its old parent's record, which the child's rules do not read.
- Seed 41039572 reverts an update of a collision after `separate`. The prior value is shown in the separated row, which the revert does not write, so a concurrent deletion of that row opens no conflict.
- Of 5,000 histories from seed 53,000,000, two fail. In 53000355 a revert and a `restore` concurrently undo the two deletions of a child, which returns; that is probably right. 53001747, a wrong parent after swaps of a `UNIQUE` value, is not traced.
  Nor is 83023421, in which a revert closes the conflict of a hidden child.
- `TestRandomHistories` fails 5 of its first 800 seeds, and about one in 100 beyond. In 267, 463, 534 and 797 a resolution leaves its conflict open; only 797 is explained, probably, by two holders of one value that share a tag.
  In 473 the revert of a row's return hides an older edit in a `delete` conflict.
- Two nodes' concurrent separations and a revert can leave a column with only strays. It shows NULL, in an `update` conflict that holds them.
- `sim/reference` has no reader of the key updates of formats 2 and 3, and lacks the rule for a salvaged deletion's original.
- During a collision, a `max` column can show the other insert's value.
- Column versions reuse three mark subjects of `legacymove`, and `ReplacesDeleted` also flags last values. Both are stored, so giving each one meaning needs a format change.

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
cells, groups, added columns and drops run on that view unchanged, and a record with one row is its own view. `Record` is only an alias of `Row`, so the compiler does not
catch a row's method on a record; `IsShown` on a record with a closed marker was the usual mistake.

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
| During a collision, `UPDATE` supersedes only versions with all tags. | In a `max` column, an update to a lower value was not shown by its own node (`TestHistories`, seed 4). | It also supersedes the greater values. `separate` is then refused. |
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

## State

R1 to R9 are built, with `separate`. **Its gates are not met.**

| Gate | Result | Met |
|---|---|---|
| A tenth of format 3's failures in 50,000 histories, none unexplained | 22 of the 10,000 from seed 1,000,000, against 131. Some of those were used for debugging; of 10,000 new ones, 23 fail. 50,000 were not run. | no |
| Saved stores of format 3 | 2,000 show the same tables and conflicts after the upgrade. Continued, 21 fail the oracle (format 3: 20), not all traced. | partly |
| 5% more bytes | +0.05%, or +0.8% if all keys are tagged | yes |
| 5% more time | No difference, but the runs varied by 20% | unknown |
| Lookups and scans no slower | Equal on an idle machine with 1% of the rows moved. With all moved, on a busy one, scans take three to five times as long. | partly |

```sh
go test ./internal/testing/sim -run '^TestIntentSurvey$' -survey mixed -seed 7000000 -histories 10000 -timeout 0 -v   # five minutes
go test ./internal/testing/sim -run '^TestIntentSurvey$' -survey mixed -seed SEED -histories 1
go test ./internal/history/branch -run TestRandomHistories -histories 150
```

[Comparing builds](../docs/internals/testing.md#comparing-builds) has the commands for format 3 and the saved stores. Surveys of 4,000 histories gave 1 to 7 failures, which looked like the gate; use at least 10,000.

### Failing histories of the survey

The groups are by symptom. At most a few traces of each were read, so the cause of the others is a guess.

| Seeds | Symptom | Assessment |
|---|---|---|
| 1006687, 7001508, 7009773 | Both inserts of a collision are separated or discarded concurrently, after a revert or another change of the row. The old key shows a row of NULLs. | Bug. Hide a row whose tags are all separated, in `merge` and `reference`. |
| 1001925, 1007381, 1002763, 7009609 | A key update or deletion that is concurrent with `separate` misses the separated row. | Probably bugs |
| 1007956, 7000508, 7006595 | `separate` gives a link row a new key, and the conflict of its inserted key closes. | Probably the oracle's |
| 1001489, 1003645, 1003752, 1007276, 1007486, 1007607, 1008489, 1008603, 1008665, 1009248, 7000034, 7004171, 7005270, 7006609, 7006632, 7007373, 7009680 | An update of a collision is reverted while another node deletes or resolves the row. The update superseded nothing, so its revert writes nothing, and no conflict lists the prior value. | Undecided, and the largest group. Either the revert writes that value again, or the oracle's author accepts it. |
| 1002031, 1006295, 1008640, 7001659, 7002348 | A revert of several commits returns a child, and so leaves the deletion of its parent pending. | Probably the oracle's (R6) |
| 1006249, 7008580 | The revert of a patient merge returns a child whose other parent has since changed its key. | Probably the oracle's |
| 7000506, 7006678, 7007624, 7008194 | After a merge's pending deletion, the revert of a direct one leaves a child NULL, with its reference in a conflict. | Bug |
| 1002427, 1007170, 1007882, 7000712, 7003117, 7003575, 7007718 | Lost references, a lost write, inexact undos, a wrong parent, a missing child | Not traced |

### Other failures

The Go tests of `internal`, `test/e2e`, `test/compatibility` and `test/layers` pass, except `TestEachNodeTypeIsClassified`, which cannot find the parser's source under `-trimpath`.
`test/mysql`, the race detector and the fleet tests were not part of that run.

- `TestRandomHistories` passes its default seeds, and fails 6 of 150. In 136, and probably 72, all inserts of a row are separated, and a resolution leaves its conflict open.
  In 91 and 122 `delete` appears to reveal a hidden duplicate, whose conflict has the same ID. In 32 and 60 a revert makes a direct key version pending, with the same value.
- `TestOpenWideHistoriesStillFail` keeps five of its ten seeds, in which a node that has pruned history gives another result.
- `test/knownbugs` keeps the two scripts of schema IDs. New are `opposite_separations_leave_empty_row`, `revert_after_separate_is_refused` and `late_bundle_hides_salvaged_insert`.
- Of 34 removed scripts, 30 pass unchanged. The others give the design's result: `deletion_of_other_insert_hides_moved_row` and `merge_revert_refused_for_unrelated_deletion` are
  documented behaviour, `restore_omits_child_of_twice_deleted_parent` has the parent's new key, and `revert_returns_row_deleted_from_renamed_copy` another message.
- Of the 82 shared cases in `plain`, `merge` and `history`, 80 pass. The two `delete_resolution_*` need the new assertions that the design lists.

### What remains besides

- Make `Record` a type of its own. Move `copy_marks.go`, `kept_conflicts.go` and `reference_ownership.go` out of `store`.
- `sim/reference` has no reader of the key updates of formats 2 and 3.
- `keep` is refused for a hidden duplicate with a pending deletion, because rewriting its insert would give it the key.
- During a collision, a `max` column can show the other insert's value.

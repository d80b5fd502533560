# Simulating scoped fleets

The comparison of a scoped fleet with a full one first failed 5 of 8 seeds, each with one more conflict in the scoped fleet.

| Seeds | Conflict | Cause | Change to the comparison |
|---|---|---|---|
| 2, 5, 6 | `update` between two equal transfers, both `computed` | The workload read the rows only in the scoped fleet's sessions | Both sessions read |
| 4, 8 | `foreign_key` after a deleted patient's key was inserted again | An insert adopts the orphans that its node has. A concurrent transfer had put some outside the scope. | It omits an insert whose key has outside orphans |

## The first survey

Of the seeds 9 to 108, 10 failed under faults (F) and 41 in the comparison (C). Later surveys added the seeds above 108. Printing one record on every
node after each step diagnosed each in minutes. The first guess, that the eight disclosures had one cause, was wrong: three were leaks, and five the oracle's.

| Seeds | Fault of the product | Fix |
|---|---|---|
| F 10, 82 | **Leak.** A deletion supersedes the inserts of a collision, so their tags no longer separated the two patients. | Access also reads the tags in deletions. A version of unknown inserts means only its own epoch's. |
| F 23 | **Leak.** A pin opened a later insert of its key by another clinic. | A pin records its inserts. |
| F 191 | **Leak.** A laptop transferred a patient with tag zero, lost it, and inserted the key. Its transfer stored no tag, so it meant the new patient. | A new epoch follows the eviction of tag zero too. Until then the laptop's edits of its own inserts store their tags; the bytes are not measured. |
| F 533 | The index lacked the orphans of a deleted row whose pin arrived late. | A pinned marker is a member. |
| F 55 | A state sync resumed after a power loss had taken commits of its base. It failed once as invalid. Full nodes only. | A resumed snapshot that is invalid is requested again. |
| F 99 | Deleting a moved patient made a tombstone, which revealed an orphan from another laptop's tail. Error 1213 until the next download. | Such a conflict refuses no commit. |
| F 332 | After the separation of tag zero, marking took a new key version for a stray: error 1452 on a full node. Later, a laptop could not list its conflicts, because it had only an edit of a separated row. | Marking uses the commit's epoch. A record without presence has no name. A separated row's key is never withheld. |
| C 13, 33, 72, 106 and most others | An affirmation has no tags, so it was withheld. It outlived the laptop's deletion, in a false `delete` conflict. | Each member reads affirmations. A row with one insert is whole. |
| C 18, 38, 91, 99 | A concurrent transfer took a hidden row, and its marker, from the scope that had deleted it. The scope's insert joined the existing `delete` conflict. | The marker is held by its own owner. |
| C 10, 57 | The guard under a moved row's key had no owner. | It gets the row's. |
| F 1481, 1548 | A laptop's copy evicted a row that the other laptop's tail needs. The refusal is intended, but named no remedy. | It says to sync each with a server. |
| C 364 | `restore` of a parent that had moved outside succeeded, and did nothing. | It is refused. |
| C 39 | `keep` replaced the owner by the surviving reference. | The deletion keeps its former root values. |

| Seeds | Fault of the disclosure oracle | What it allows now |
|---|---|---|
| F 11, 19, 72, 80; 167, 392; 32, 678, 781 | An insert adopts orphans, `keep` accepts a parent, and an `UPDATE` moves the child of a separated insert. A full node then shows the row under the new patient. | The values of exactly those rows and their descendants also belong to that patient. |
| F 215, 232, 264, 352, 385 | A transfer supersedes only the shown one of two equal, conflicting values. | The grant lasts if its author still lists the value. |
| F 125, 226, 228, 374; 405 | A laptop with all inserts of a collision transfers all, and `restore` returns all. | A grant for each insert that the author listed |
| F 592 | A resolution under a moved key also decides for the insert that moved along. | The entities of the former key |
| F 870, 1238 | A shared edit stays in the row after `separate`. | It belongs to the inserts that its author saw, once they are separated. |
| F 434 | A transfer beside a separation is a stray, and moves nothing. | A value may reach the clinic that its author saw in a row without a collision. |

With these rules and the old product, the seeds 10, 23, 82 and 191 still fail.

| Seeds | Fault of the comparison | Change |
|---|---|---|
| C 31, 102 | `delete` discards the conflicts that the session has listed, and only one session had listed them. | Both list. |
| C 35, 59, 95, 96, 101 | An author lists a hidden row under its old key if the key update is outside. | Without an equal conflict, the scoped node must refuse the resolution, and the full one must have a `delete` conflict in that table. |
| C 103, 108, 206, 251 | The key was deleted in another clinic. | It omits the insert. |
| C 18; 5 | The row has an outside insert; an orphan has an outside child. | It omits the statement; the action `delete`. |

The manual states the differences of the last three rows, and that of the outside orphans. The comparison now also requires that a scoped node's orphans are among the full node's.

The target oracle's rule for orphans had a second reader. It is an exact expectation from the workload, and follows the manual, except that it does not evict an
author's orphan that others have edited. Such a workload would fail the check, not pass it.

## A second reading

| Allowance | Verdict |
|---|---|
| Adopted and accepted orphans | Real: one patient's rows reach another's scope. The manual stated the adoption, and now states that result. |
| Two equal transfers | Follows from "each value in a conflict counts". |
| A transfer or `restore` of a collision | Real: the scope gets both patients. The manual now says so. |
| A resolution under a moved key | Follows from `keep` and `choose`, which make the inserts one entity. |
| A shared edit after `separate` | Follows from the manual for the remaining row. The oracle also allows the separated row's clinic, so it would miss a leak there. Not tightened: it does not know which insert left. |
| The clinic that an author saw | Too wide: it trusted the product's own row in every history. It now needs a separation of that entity, and the manual states the case. |
| The three omitted statements | Each is a difference that the manual states. The omitted `delete` now requires that the laptop's children are among the full node's. |
| A conflict only on the laptop | Follows from "under the last key that it knew", but any `delete` conflict of the table excused it. A key update must now link the two keys; seed 35 runs by default. |

## Without the allowances

The oracle no longer allows an adopted orphan, a transferred, restored or pinned collision, or a shared edit in the separated patient's scope. The comparison no longer omits an insert whose key has outside orphans.
`TestPromisesHoldWithCrossReferences` adds second foreign keys, references to a `UNIQUE` column, `IGNORE`, migrations and local writes.

Of the seeds 1 to 400 of each of the two tests under faults, two failed. Seed 241 of the new one was [a fault of the sync](bugs/laptop-told-to-repair-after-stale-request.md). In F 304, two concurrent
resolutions made a laptop show NULL for a patient's entity, so the oracle could not tell whose visit it wrote; that laptop showed the patient in the clinic that received it. That was [a fault of the product](bugs/scope-shows-null-after-concurrent-resolutions.md).
Of the seeds 1 to 60 of the comparison, 26 differs as 537 does below.

The last allowance, for [a transfer that is concurrent with `separate`](bugs/separated-row-ignores-concurrent-transfer.md), is gone too.

## Blind writes

A laptop's result can differ from a full laptop's if its statement depends on an outside record:

| Seeds of the comparison | Outside record | A full laptop | A scoped one |
|---|---|---|---|
| 26, 537, 1139 | A row that was born under the key, and has moved | Inserts the next generation | Joins that row, in a collision |
| 242 | A deletion marker | Inserts the next generation | Is hidden, in a `delete` conflict |
| 556 | An insert of a collision | Writes or accepts for all inserts | Only for its own |
| 621 | An orphan with the parent's key | Updates or deletes it | Leaves it |
| 4219 | A hidden duplicate of the deleted row | Deletes it too, in a conflict | Leaves it, and it is shown |
| With cross references | A row with the primary key or `UNIQUE` value; a child by a second foreign key | Fails with 1062; sets it to NULL | Opens a conflict |

An equal commit is impossible for these offline. Take two clusters that differ only in whether the outside record exists. Unless the scope learns other scopes' keys, its laptop has the same bytes in both, and so answers and commits
alike. A full laptop does not: it fails an insert in one cluster, or writes another row or generation. The laptop could refuse in both, but that is every insert of an explicit key and every deletion of a parent.
Only the first two rows could be repaired later, by a merge rule that gives an insert a new generation if its base includes the deletion or key update. That would change a row's ID after its commit, on which its edits and children
depend, and was not built. So those two remain open, with the scripts in `open/outside_keys`.

Sending every marker and moved row's presence to every scope was tried. The insert of a deleted key then succeeded, and that of a renumbered one was refused. But each laptop got the keys of all clinics' deleted and renumbered rows,
such as the names of allergies, and the tests of disclosure failed. Hashes of such keys can be guessed. A rule at the merge fails for another reason: a marker keeps no clock, and a scoped commit names only its base's heads,
so no record can tell an insert that followed the deletion from a late one, which must stay hidden.

The same argument covers what a full node writes to a row during a collision of two clinics' patients. The statement is the same whichever patient its author meant, so a scope that got it could get the other patient's value.
Giving it to the scope of the shown insert does not help the other clinic, which is the one that `edit_of_collision_reaches_no_scope.py` asks for.

The comparison used to omit these statements. `checkBlindWrite` now runs each on a copy of the laptop and its server, and requires what remains true: the write is refused, or its value is shown or in a conflict
that its author lists, and no value disappears that the author did not hold. A statement counts as blind only if the two laptops' records show one of the differences above, and the statements
show that the row has belonged to another clinic. The first version lacked that second condition. A second reader, a model, showed that it then passed although no scope got its own patients' markers.

## Later surveys

The flag `-watch` adds each change of the matching records to a history's trace. X marks a history with cross references.

| Seeds | Cause |
|---|---|
| FX 100806, 300229 | [A verdict reopened a conflict at `COMMIT`.](bugs/scoped-commit-fails-for-former-duplicate.md) |
| CX 400098 | [The orphan of a patient with two inserts was in no scope.](bugs/orphan-of-twice-inserted-patient-in-no-scope.md) |
| C 500052 | [A cascade hid another clinic's insert.](bugs/scoped-deletion-hides-outside-insert.md) |
| C 500094, CX 500243 | [A confirmed deletion hid a later patient with its key.](bugs/confirmed-deletion-hides-later-insert.md) |
| F 500104 | [A laptop showed a visit under another patient.](bugs/author-shows-collided-visit-under-other-patient.md) |
| C 510024 | [An author lacked its own hidden insert.](bugs/author-lacks-own-hidden-insert.md) |
| CX 510325 | [A kept orphan stayed listed.](bugs/kept-orphan-stays-listed-on-laptop.md) |
| FX 520000 | **Leak.** [A cascade opened another patient's allergy.](bugs/cascade-opens-other-patients-allergy.md) |
| F 520136 | **Leak.** [A late child of a collision reached one scope.](bugs/late-child-of-collision-reaches-remaining-scope.md) |
| F 530014, FX 530268 | **Leak.** [A copy of a clinic outlasted a transfer.](bugs/copy-of-inserted-clinic-outlasts-transfer.md) The second seed was not traced, and passes since. |
| FX 530242, 540212 | [An unsent child under another insert, and a child of an unsent deletion.](bugs/unsent-reference-loses-parent-silently.md) |
| CX 540078 | [A resolution left its conflict open.](bugs/scoped-resolution-leaves-conflict-open.md) |
| FX 530113; C 530006, 530153 | The oracle's. It missed the patient of an accepted visit that is itself an orphan, and that a row follows its ancestor to a new parent. |
| FX 540310 | An unlisted orphan. It was not traced, and passes since the fix for 540212. |
| FX 520197 | [An unlisted orphan](bugs/unsent-reference-loses-parent-silently.md), which is open. |
| C 520140 | The comparison's. It did not know that a `restore` gives an allergy its patient's new key. |
| CX 520013, 520232 | Blind writes of known kinds in other statements: a cascade or the action `delete` beside a hidden duplicate, and a `restore` of an outside row's `UNIQUE` value. |
| FX 510188 | The oracle's. A resolution decides for the inserts of a row's former key, but the oracle followed only one of two key updates. |
| C 510249, 510404; CX 700248 | Blind writes to a collision with an outside insert, which the comparison recognized only in the statement's row and its ancestors. These reached it by a cascade, and as the new parent. |
| CX 200219 | The comparison's. A row with two concurrent deletions is listed under the key of the one with the higher epoch, and the fleets' nodes had drawn different epochs. An epoch's first bytes now follow from its node. |
| CX 400049 | A blind write. A reference to a value in a `unique` conflict means each holder that its author has. When the laptop's holder was deleted, the scoped fleet listed an orphan, and the full one gave the row to the other clinic's patient. Refusing the reference would stop daily work for a result that is no worse, so it runs on a copy. |

A history under faults is not always repeatable, probably because its members' keys are random: F 500104 failed in 2 of 36 runs.

The last survey ran the seeds 700000 to 700499 of each of the four tests. None disclosed a value, and only CX 700248 failed. The six before it, of 800 to 2,400 histories each, had 1 to 6 failures each.
Earlier surveys under faults found 13 failures in 292 histories, 7 in 500, 1 in about 500, and 2 in 300. Each found a new kind, so more can remain.

## Open

| Seed | Fault |
|---|---|
| C 550136 | Two inserts of a visit had patients of one clinic, and the hidden insert's patient was deleted. Only a shown reference follows a deleted parent, so the laptop lacked that insert, and its new result was a conflict. Opening every such insert would repeat [a wrong patient](bugs/author-shows-collided-visit-under-other-patient.md); opening it beside a readable shown insert was not tried. |
| C 950164 | A visit has colliding inserts under patients of two clinics. The scoped laptop shows it under its own patient, and the full one does not. Not traced; f602bef9 fails too. |
| C 950391 | Only the scoped fleet has a `foreign_key` conflict, for a child whose author had not seen all inserts of its parent's key. Not traced; f602bef9 fails too. |

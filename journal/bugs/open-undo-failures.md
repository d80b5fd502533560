# Open failures of reverts and `restore`

None of these is fixed. The simulator found the seeds, and testers, all models, wrote the scripts.

## Random histories

Of 50,000 histories from seed 42,000,000 (25,000 `policies`, 12,500 `keys` and 12,500 `mixed`), 7 failed, so the goal of none is not met. Four have been fixed since, and two are below.
The seventh, `keys` 42033233, was the oracle's: `choose` had picked the dose of a hidden duplicate, and the check recorded only visible rows.
Three later changes to `max`, two of those fixes among them, passed only 2,000 fresh `policies` histories, from seed 43,000,000.

`TestOpenIntentHistoriesStillFail` replays these. To print a shrunk one, run `go test ./internal/testing/sim -run '^TestIntentSurvey$' -survey WORKLOAD -seed N -histories 1`.

| Workload and seed | Failure | Verdict |
|---|---|---|
| `policies` 42030240 | A `delete` conflict lacks a value that a revert had returned to. The deletion's author had seen that value. | The revert of a pending merge under `max` only withdraws a version, so it has no write to conflict with the deletion. |
| `keys` 31103328 | A key shows beside a drug and dose that nobody wrote with it. No value is lost. | The key's update was reverted after `keep` had settled the row under the other key. |
| `mixed` 42045632 | An allergy's key update is neither in effect nor in a conflict. | The oracle's. The row was a hidden duplicate when a later statement moved all allergies of that patient, and went with them, as its `unique` conflict shows. The oracle follows only visible rows. |
| `cell` 486 | Under `max`, a write and its revert close a conflict without a decision, and show its greater value. The lower one's author had seen that value only in the conflict. | The greater value was a revert's copy that yielded to the lower write. The next revert marks it as the greatest, because the lower write had lost to the reverted one. Reproduced on real nodes. There was no time for a fix. |
| `cell` 74000134 | Two nodes with equal tables preview a revert differently: only one counts an unapplied value. | Not traced. |
| `collisions` 33002237, 33002250 | Undoing the revert of a separation hides an edit, in a conflict. | The oracle's. The edit was written for the insert that leaves, so it must not show on the row that stays. |
| `collisions` 33002755, 33000075 | The same, after the other inserts were separated meanwhile. | The product's, and visible. The revert moves only the values that the first separation had moved, so a `delete` conflict of the vacated key holds the later edit. No fix was tried. |
| `collisions` 33000462, 33001228 | `separate` gives the new key in a conflict. | A needless conflict. The revert of an earlier separation was withheld, so its row is still shown. The second one reuses that row, and leaves its former key and pending deletion in conflicts. No fix was tried. |
| `collisions` 50000741 | After two reverts, the `delete` conflict of a key lacks one insert's values. | The conflict stays open, and the resolution that deleted the row had listed those values. Not traced in the code. |
| `collisions` 50002779 | After `separate`, the old key still shows that insert's values, in a collision. | A concurrent `keep` had made them the values of all inserts. Not traced in the code. |
| `collisions` 50002331 | Two nodes preview the revert of a separation differently: on one it closes the `delete` conflict of the separated row. Their tables are equal. | Two nodes had separated one insert, and one had deleted it. Not traced. |

Of 4,000 `collisions` histories from seed 50,000,000, which were used for [four fixes](reverts-after-separations.md), 11 fail. Three are above, two are as 33002755, and three as 33000462.
In 50002449 and 50003617 the separated row is a hidden duplicate, where the oracle does not look for it. In 50002534 the missing dose had been reverted.

Seven of the `collisions` histories from seed 61,000,000 failed. 61000767 [is fixed](returned-reserve-copy-opens-no-conflict.md), and the others are pinned. None of those loses a value:
61000052 and 61004295 are as 33002755, 61001587 as 33002237, 61004689 as 33000462, 61002936 as 50002779, and 61001821 as 50002449. They were compared by their shrunk steps, and not traced in the code.

## Scripts

Each ends in a visible conflict or a refusal, and loses nothing. For each, another history gives the deciding node the same data and needs the other result.

| Script | The other history | What would tell them apart |
|---|---|---|
| `merge_revert_refused_for_unrelated_deletion` | An application copied the dropped table's row with a converted value. `testdata/reverts_of_migrations` has these very commits, and the revert would return the deleted row. | Nothing. A `delete` conflict could replace the refusal, but would show the deleted patient meanwhile. |

## Without a script

| Limit | Why it stays |
|---|---|
| Under `latest` or `max`, inserts of one key that differ only in such columns are one row, with the children of both. | The policy says so. A table of sessions or counters would otherwise conflict in every row. |
| During a collision, a `max` column shows the greater insert's value. | The conflict is open, and `separate` gives each row its own. |
| `restore` returns a deleted ancestor of a returning child, and that ancestor's children. | The child needs it. A dry run lists these rows. |
| `restore` is refused for a child whose reference, once under `sum`, still has terms. | Reproduced once, and not traced. The refusal changes nothing. Three later histories on running nodes did not show it. |
| Under `max`, a conflict also lists the smaller values that the policy has settled, and an update and its revert remove those from it. | A greater concurrent write has replaced each. A tester's fuzzer showed four such histories. |
| After `gc`, the revert of a deletion can leave a merged edit in a conflict instead of showing it. | The record that ordered the two is collected. The check of previews therefore compares only nodes with their whole history. Six histories with `gc` on running nodes did not show it. |
| `separate` is refused after `keep` or `choose` has settled the collision. | Revert that resolution first. Inserts of formats 1 to 3 do not record which insert a child belongs to. |
| In one fuzzed history, a revert of a chosen key and its revert showed another value of the key's group, in the same conflict. | Not traced. |

## Conflicts that the stricter rules add

`meshbench return --scale 0.05 --seed 5202` opens the same 44 conflicts under formats 4 and 5, and `meshbench features --scale 0.1` lists the same 11,593.

At full scale, `meshbench features --cores 0` passed its exact checks of the three reverts of 100,000 rows under both formats: in `revert_update`, one conflict for each of the 5% of rows that were edited since, and no other.
Both then listed 115,946 open conflicts in all. The reverts took 3.2, 3.2 and 4.2 s under format 5, and 2.1, 2.0 and 2.2 s under format 4. Those are single runs at different times on a machine
with a load near 100, so they do not show a difference in speed. The run of format 5 later failed in `lazy_sync`, where `mesh_missing_values` lacked one of 100 photos; that was [the benchmark's fault](features-benchmark-lacks-missing-photo.md).

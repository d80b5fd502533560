# Open failures of reverts and `restore`

None of these is fixed. The simulator found the seeds, and testers, all models, wrote the scripts.

## Random histories

Of 50,000 histories from seed 42,000,000 (25,000 `policies`, 12,500 `keys` and 12,500 `mixed`), 7 failed, so the goal of none is not met. Four have been fixed since, and the other three are below.
Three later changes to `max`, two of those fixes among them, passed only 2,000 fresh `policies` histories, from seed 43,000,000.

`TestOpenIntentHistoriesStillFail` replays these. To print a shrunk one, run `go test ./internal/testing/sim -run '^TestIntentSurvey$' -survey WORKLOAD -seed N -histories 1`.

| Workload and seed | Failure | Cause |
|---|---|---|
| `policies` 42030240 | A `delete` conflict lacks a value that a revert had returned to. The deletion's author had seen that value. | The revert of a pending merge under `max` only withdraws a version, so it has no write to conflict with the deletion. |
| `keys` 31103328 | A key shows beside a drug and dose that nobody wrote with it. No value is lost. | The key's update was reverted after `keep` had settled the row under the other key. |
| `keys` 42033233 | The same, with the patient's own drug and the dose that `choose` picked. | Not confirmed: the check records only visible rows, and a duplicate probably hid this one during `choose`. |
| `mixed` 42045632 | An allergy's key update is neither in effect nor in a conflict. | A later statement moved all allergies of that patient to another, and its version is on this row. Not confirmed: the row was probably a hidden duplicate then, whose move the oracle misses. |
| `collisions` 33000075, 33002237, 33002250, 33002755 | An edit shows in another insert's row. Its value stays in a conflict. | Three inserts of one key, with several separations and reverts. Not traced further. |
| `collisions` 33000462, 33001228 | `separate` gives the new key in a conflict. | It follows a withheld revert of an earlier separation. |
| `collisions` 33001783 | A revert is inexact beside a hidden duplicate. | Not traced further. |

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
| `restore` is refused for a child whose reference, once under `sum`, still has terms. | Reproduced, and not traced. The refusal changes nothing. |
| Under `max`, a conflict also lists the smaller values that the policy has settled, and an update and its revert remove those from it. | A greater concurrent write has replaced each. A tester's fuzzer showed four such histories. |
| After `gc`, the revert of a deletion can leave a merged edit in a conflict instead of showing it. | The record that ordered the two is collected. The check of previews therefore compares only nodes with their whole history. |
| `separate` is refused after `keep` or `choose` has settled the collision. | Revert that resolution first. Inserts of formats 1 to 3 do not record which insert a child belongs to. |
| In one fuzzed history, a revert of a chosen key and its revert showed another value of the key's group, in the same conflict. | Not traced. |

## Conflicts that the stricter rules add

`meshbench return --scale 0.05 --seed 5202` opens the same 44 conflicts under formats 4 and 5, and `meshbench features --scale 0.1` lists the same 11,593.

At full scale, `meshbench features --cores 0` passed its exact checks of the three reverts of 100,000 rows under both formats: in `revert_update`, one conflict for each of the 5% of rows that were edited since, and no other.
Both then listed 115,946 open conflicts in all. The reverts took 3.2, 3.2 and 4.2 s under format 5, and 2.1, 2.0 and 2.2 s under format 4. Those are single runs at different times on a machine
with a load near 100, so they do not show a difference in speed. The run of format 5 later failed in `lazy_sync`, where `mesh_missing_values` lacked one of 100 photos; that was not traced.

# A restore showed the values of a branch's replacement on the kept row

The history tester, a model, found it on running nodes. A branch replaced Ann by Bob, the merge kept Ann, and a laptop deleted her. `restore` showed Bob's name
with Ann's visits, which had no conflict. [An earlier fix](second-merge-replaces-kept-row.md) had extended that to a deletion and an insertion in separate merges.

**Cause.** The merge holds Bob's values as pending versions of Ann's generation, with no presence. A restore took them for a branch's edits of Ann.

**Fix.** The merge marks them with Bob's identity in every column, as it did in `mesh:merge=max` columns, and a restore leaves marked values pending.
The branch's later edits of Bob are marked also if the node has deleted Ann.

**Test.** `internal/testing/sim/testdata/restores_of_kept_rows`.

**Cost.** One mark for each such value. The values of a merge from before the upgrade have none.

# A late laptop restored a patient without its children

Found by the faults tester, a model. `restore` on a laptop that had received markers succeeded without a cascaded row that it never held,
and left a reference NULL.

**Cause.** The search for children skipped every row whose values were collected.

**Fix.** The search records which commits deleted or detached such rows. A restore is refused if one of them is a deletion of its row,
unless the row has the record of its only deletion, which collection keeps together with the children. For any other pinned row, collection
also keeps the deletion's other children, so that they stay known.

**Test.** `internal/testing/sim/testdata/restores`, second and third scenarios.

**Cost.** A laptop cannot restore any row of a bulk deletion that also removed a child which it lacks, or set a reference to NULL, since a
marker does not name its parent. It must insert the row again.

# `restore` omitted a child whose edit `gc` had collected

The record tester, a model, found it on running nodes. A server edited a visit and collected the prior value. Then a laptop's deletion of the patient
arrived, which cascaded to the visit. `restore` of the patient succeeded without the visit and its notes.

**Cause.** The deletion's record lacked one value of the visit, so the search took its reference for unknown. Unknown rows counted only if the deletion
was pruned.

**Fix.** A child is found by its retained reference even if other values are gone. The restore is then refused, unless it names the child's own
conflict, whose edit supplies the value. If the reference itself is gone, the restore is refused too, and `gc` keeps the record that says so.

**Test.** `internal/testing/sim/testdata/collected_prior_values`.

**Cost.** A missing reference refuses the restore of every row of the same deletion that the child can have belonged to. Speed was not measured.

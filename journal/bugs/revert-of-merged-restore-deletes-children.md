# The revert of a merged `restore` deleted a kept row's children

The history tester, a model, found it on running nodes. A branch restored a patient with her visits and was merged. After an edit of the patient, the
revert of the merge kept her and deleted the visits, with no conflict.

**Cause.** A revert kept children only with a row that a revert or a resolution had returned, not a merge.

**Fix.** A merge counts for each row that it returned: one whose presence it replaced, and that is its key's first row or has values of earlier commits.

**Test.** `internal/testing/sim/testdata/kept_former_children`.

**Cost.** No format changed. Speed was not measured.

# A merge deleted the child that its branch had given to a kept row

The history tester, a model, found it on running nodes. A branch gave a visit to a patient, and later deleted that patient, whom the node edited.
The merge kept the patient and deleted the visit, with no conflict.

**Cause.** The merge knew a child only by its reference on the node.

**Fix.** A merge that keeps a row also considers each reference that the branch's edits gave a child. A refresh before the node's edit reduces those edits to the
deletion, and the child is then still deleted.

**Test.** `internal/testing/sim/testdata/kept_former_children`.

**Cost.** No format changed. Speed was not measured.

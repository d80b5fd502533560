# A reference that was cleared in its second column was lost

The history tester, a model, found it on running nodes. A foreign key was `(clinic NOT NULL, doctor)`, and one transaction cleared `doctor` and deleted the
doctor. Neither `restore` nor a merge that kept the doctor kept the reference, and no conflict opened.

**Cause.** Both looked for the `NULL` in the key's first column only.

**Fix.** Both look at every column. `restore` leaves a reference alone whose other columns have changed since.

**Test.** `internal/testing/sim/testdata/composite_references` and `kept_former_children`.

**Cost.** `restore` and the collection scan the child table for a composite foreign key, instead of its index. Speed was not measured.

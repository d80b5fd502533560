# `restore` omitted children after the drop of their referring column

The history tester, a model, found it on running nodes. A patient was deleted, and a migration then replaced the visits' foreign key column.
Restoring the patient omitted the visits, with no conflict.

**Cause.** The list of former foreign keys skipped one whose column is dropped.

**Fix.** Such a key reads the tombstones through a copy of the table's definition in which the column is live. The child returns with that value in a `schema` conflict.
A reference that the deletion had set to `NULL` does not return to a dropped column, and a key whose referenced column is dropped is still skipped.

**Test.** `internal/testing/sim/testdata/restored_former_children`.

**Cost.** No format changed. Speed was not measured.

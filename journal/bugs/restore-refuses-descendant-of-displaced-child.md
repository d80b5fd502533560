# `restore` was refused for a child with a second, displaced parent

The model that [held children with a reused key in conflicts](restore-omits-child-with-reused-key.md) reported it. A dose referred to a patient and to a visit.
The patient's deletion removed both, and another row took the visit's key. The patient could not be restored.

**Cause.** The dose returned as the patient's child, and then lacked its visit.

**Fix.** Before a child returns, the ancestors that the same deletion removed are searched, by foreign keys to primary keys. If another row has the key of one,
a conflict holds the child.

**Test.** `internal/testing/sim/testdata/restored_children`.

**Cost.** A restore or `gc` reads the parents of each such child whose table has several foreign keys. Speed was not measured.

A reviewer, a model, who did not write the change, confirmed that `restored_children` no longer expects the refusal, because the restore breaks no
reference, and conflicts hold the values of both rows that cannot return.

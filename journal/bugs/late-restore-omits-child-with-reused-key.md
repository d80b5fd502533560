# A late laptop's `restore` omitted a child whose key was reused

The model that fixed [the case with retained history](restore-omits-child-with-reused-key.md) found it, and it repeated on running nodes.
A server deleted a patient with an allergy, reused the allergy's key in a later commit, and pruned both commits. A laptop that edited the patient
restored the row from its own values, without the allergy and without a refusal.

**Cause.** The insert superseded the child's deletion marker, so nothing on any node says that the patient's deletion removed a row of that key.

**Fix.** A `restore` from a deletion marker is refused if a child table has a reused key whose commit is pruned, and can have followed the deletion.
Keeping the laptop's replaced rows as local tombstones was rejected: it covers only the children that the laptop had.

**Test.** `internal/testing/sim/testdata/restored_children`.

**Cost.** A late laptop also refuses when the reused key was never a child's, as after a `REPLACE` in that table. To tell the two apart, the parent's
marker would have to record its children. Speed was not measured.

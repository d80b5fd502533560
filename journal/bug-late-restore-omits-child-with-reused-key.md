# A late laptop's `restore` omits a child whose key was reused (open)

The model that fixed [the case with retained history](bug-restore-omits-child-with-reused-key.md) found it, and it repeats on running nodes.
A server deleted a patient with an allergy, reused the allergy's key in a later commit, and pruned both commits. A laptop that edited the patient
restores the row from its own values, without the allergy and without a refusal.

**Cause.** The insert superseded the child's deletion marker, so nothing on any node says that the patient's deletion removed a row of that key.

**Considered.** Refusing whenever a child table has a reused key without history would block every late restore beside a table that uses `REPLACE`.
Keeping the laptop's replaced rows as local tombstones covers only the children that it had. A complete fix needs the parent's marker to record
its children. None of these was built.

**Test.** `test/knownbugs/testdata/late_restore_omits_child_with_reused_key.py`, expected to fail.

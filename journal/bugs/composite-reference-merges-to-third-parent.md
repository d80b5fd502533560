# A composite foreign key merged to a parent that nobody chose

The merge tester, a model, found it on running nodes. One node changed `clinic_id` by a cascade, and another `patient_number`. The prescription showed
under a third patient, with no conflict.

**Cause.** Each column of the reference had its own register, and an update wrote only the changed one.

**Fix.** The catalog puts the stored columns of a foreign key in one group, so SQL writes, branch merges, reverts and resolutions treat them as one
value. Foreign keys that share a stored column share the group; writing only the columns of one key would still let the other be mixed.

**Test.** `internal/testing/sim/testdata/composite_references`.

**Cost.** It is part of semantics version 3. Concurrent edits of two foreign keys that share a stored column conflict. References that merged before
the upgrade stay as they are.

# `restore` gave one patient's deleted prescription to another

The record tester, a model, found it on running nodes, in three shapes. Ann and later Cy had one key, and deletions under that key hid both. `restore` of Cy
returned Ann's prescription under Cy with no conflict, also if Ann's deletion had been accepted, or was refused because of that prescription.

**Cause.** `restore` collected the children of every deletion under the key, whichever row it had removed.

**Fix.** `merge.KeyHolder` names the restored row's identities and the deletions of other rows. A child stays deleted if such a deletion removed it and its marks name another
row. If only one of the two shows that, a detached or edited child returns as a proposal in a conflict.

**Failed attempt.** Adding the marks of a child's surviving edits to those of its tombstone changed the results of `resolutions_of_shifted_rows`.

**Test.** The scenario `restored_key_holders`.

**Cost.** No format changed. Speed was not measured.

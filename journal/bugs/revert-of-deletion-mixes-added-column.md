# The revert of a deletion mixed an added column into another insert

The merge tester, a model, found it on running nodes. Bob returned with Ann's allergy, with no conflict on that column.

**Cause.** The implied default ended with the presence of its insert, and the revert stored it only if it had lost.

**Fix.** `storeImpliedVersions` stores it, shown or pending, when a revert, `restore` or `keep` replaces that presence. An `UPDATE` of the column or
of the key's spelling stores it too.

**Test.** `internal/testing/sim/testdata/implied_versions`.

**Cost.** It is part of semantics version 3. Speed was not measured.

# `restore` returned a child that a branch had deleted separately

Found by the user tester, a model. A branch deleted a wrong prescription, and later its patient. After the merge, `restore` of the patient
returned both.

**Cause.** A merge is one commit, and a child of the same commit counts as a cascade.

**Fix.** If a transaction of the branch deleted a child without its parent, its deletions keep that private commit as their origin, across
refreshes. Conflict details name the merge.

**Test.** `internal/testing/sim/testdata/branch_cascades`, third scenario.

**Cost.** The marker of such a deletion takes about 11 more bytes. A merge looks up the children of its deleted rows once more. Not
measured.

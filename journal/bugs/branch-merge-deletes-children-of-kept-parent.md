# A branch merge deleted the children of a parent that it kept

Found by the user tester, a model. A branch deleted a patient whom the node had edited. The merge kept the patient, but deleted the allergy
and detached the referral, with no conflict for either.

**Cause.** A pending deletion spread only to parents.

**Fix.** A pending deletion or replacement also makes pending the deletions and NULL references that the same transaction wrote to its
children, to a fixpoint. The same holds for the revert of a restore. The revert of an insertion still removes unedited children.

**Test.** `internal/testing/sim/testdata/branch_cascades`, first two scenarios. `TestMergeOverlapsAndItsRevert` had asserted the loss, and was
corrected.

**Cost.** Each kept child has a conflict of its own; a bulk resolution by commit closes them together.

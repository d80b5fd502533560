# `restore` omitted the children that an ORM had deleted

Found by the user tester, a model. Django deletes the children and then the parent in one transaction, and declares no action. `restore`
returned the patient without allergies.

**Cause.** Children were searched only under `ON DELETE CASCADE` or `SET NULL`.

**Fix.** Every foreign key is searched, for children that the same commit deleted or detached.

**Test.** `internal/testing/sim/testdata/restores`, fourth scenario.

**Cost.** A restore, and a collection while conflicts are open, scan the deleted rows and NULL references of more tables. Not measured.

# A branch merge gave a child to its key's previous row

Found by the user tester, a model. A branch replaced Ann by Bo under one key, and prescribed for Bo. The node had edited Ann, so she stayed,
and had Bo's prescription with no conflict.

**Cause.** The foreign key check accepted any child of the first row of a primary key, since no mark could name another. A pending
replacement breaks that assumption. The simulator's reference had the same shortcut.

**Fix.** A child with marks is checked against a first row too, in both. A cascade and an update of such a child read its marks whenever its
table has an open conflict.

**Test.** `internal/testing/sim/testdata/branch_cascades`, last scenario.

**Cost.** It changes which conflicts are derived, in semantics version 3. An update of a reference in a table with open conflicts reads the
row once more. Not measured.

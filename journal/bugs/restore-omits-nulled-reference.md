# `restore` left a reference NULL that was written again

Found by the merge tester, a model. After `ON DELETE SET NULL`, an update of the reference's group or of the child's key made `restore` skip
the child.

**Cause.** Only the latest write of the reference was undone.

**Fix.** `Timeline.TraceDetachment` follows writes that only repeat the NULL, and reverts by their origin. The search follows primary key
updates, and collection keeps the keys in between.

**Test.** `internal/testing/sim/testdata/restores`, fourth scenario.

**Cost.** Not measured.

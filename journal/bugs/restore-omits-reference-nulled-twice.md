# `restore` left a reference NULL that two deletions had detached

Found by the merge tester, a model. Two nodes deleted one parent, and `restore` left its child detached.

**Cause.** One of the two NULL writes was undone, and the other remained.

**Fix.** `Timeline.TraceDetachment` follows every NULL version of the register.

**Test.** `internal/testing/sim/testdata/restores`, third scenario.

**Cost.** Not measured.

# A merge that added a column to a group hid the node's edit

The merge tester, a model, found it on running nodes. The branch's values were shown although the node had edited the group since.

**Cause.** The merge wrote the added column as derived and the others as pending, and the group showed that write whole.

**Fix.** The default that the node's edit implies [ranks as a stored version](added-group-column-overrides-equal-write.md), and `alignGroupWrites`
gives the added column the priority of the rest of its write.

**Test.** `internal/testing/sim/testdata/implied_versions`.

**Cost.** It is part of semantics version 3. Speed was not measured.

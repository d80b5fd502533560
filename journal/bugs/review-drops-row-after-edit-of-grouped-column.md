# An edit of a grouped column changed a review list

The history tester, a model, found it on running nodes. A row left the list when somebody edited a column in the `mesh:group` of its reference.

**Cause.** The edit writes the whole group, and so passed for the author of the reference.

**Fix.** The list follows a write that repeated the reference back to the one that it superseded, while that record is retained.

**Test.** `internal/testing/sim/testdata/review_lists`.

**Cost.** No format changed. Speed was not measured.

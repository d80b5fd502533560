# A revert undid a later deletion by a resolution

Found by the core tester, a model. A row was deleted, restored, edited and deleted again by the resolution `delete`. Reverting the first
deletion showed its oldest values, with no conflict.

**Cause.** Once the target's deletion was gone, any resolution's deletion passed for it.

**Fix.** The same as for [a confirmed deletion](revert-undoes-other-deletion-after-keep.md). A resolution that deletes a shown row
stands only for itself.

**Test.** `internal/testing/sim/testdata/revert_origins`.

**Cost.** Not measured.

# A child of a withheld deletion lost its parent

The references tester, a model, found it. After a merge withheld a driver's deletion and a revert returned her van, the van was a `foreign_key` conflict and ignored `SET NULL`.

**Cause.** `attachChild` marked even the default parent, so its version disagreed with an equal reference without a mark. **Fix.** It omits that mark, as other writers do. Stored versions keep theirs, and `keep` closes their conflict.

**Test.** `testdata/cleared_references`.

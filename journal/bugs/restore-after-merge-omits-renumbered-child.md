# `restore` after a merge omitted a renumbered child

The history tester, a model, found it on running nodes. A branch updates a child's key, is refreshed, and deletes the parent. After the merge, `restore` returned the child under neither key. be1e750 returned it.

**Cause.** `listOperationsAfterMove` did not follow a key update that a refresh had written. The refresh then counted as a separate deletion of the child.

**Fix.** It follows that key update like a transaction's, to the commit that removed the row.

**Test.** The scenario `restores_after_refreshes`.

**Cost.** None.

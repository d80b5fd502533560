# A merge that widened a key could not be reverted

Found by the history tester, a model. Its updates could then never be undone.

**Cause.** One inverse that is impossible refused the whole revert.

**Fix.** The revert of a merge with rows leaves the wider key, and undoes the rest of that change. The first version kept its new name too, which broke a restored view. An object that a later commit changed again still refuses it, until that commit is reverted too.

**Test.** The scenario `reverts_of_migrations`.

**Cost.** None.

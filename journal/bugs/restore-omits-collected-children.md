# `restore` omitted collected children

Found by the merge tester, a model. A late edit supplied every column of a collected parent, and `restore` succeeded without the cascaded
rows.

**Cause.** Only the parent's own columns were checked for collected values.

**Fix.** The same as for [a late laptop](restore-after-deletion-marker-omits-children.md): the restore is refused.

**Test.** `internal/testing/sim/testdata/restores`, second scenario.

**Cost.** Not measured.

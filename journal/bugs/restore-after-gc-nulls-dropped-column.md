# `restore` lost a dropped column's collected value

Found by the core tester, a model. A late edit supplied every live column of a collected row. After `restore` and the revert of a drop, the
dropped column was NULL.

**Cause.** Only live columns were checked for collected values.

**Fix.** A restore from a marker needs the dropped columns too, unless the row is a concurrent insertion. It is refused otherwise.

**Test.** `internal/testing/sim/testdata/restores`, last scenario.

**Cost.** Not measured.

# An update opened a false `delete` conflict

The history tester, a model, found it on running nodes, in an unreleased fix. Two rows got one key and the `update` conflict was resolved. The next
UPDATE opened a `delete` conflict.

**Cause.** Only a column version of the resolution recorded that the rows had differed, and the UPDATE superseded it.

**Fix.** The presence has a hash of the values that the row arrived with. Only equal hashes conflict.

**Test.** `internal/testing/sim/testdata/suppression_limits`.

**Cost.** A key update stores one more mark.

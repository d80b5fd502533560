# The revert of a revert showed a deleted row

The merge tester, a model, found it on running nodes. One revert undid a deletion and a concurrent key update. Its own revert showed the row under the new key.

**Cause.** Only the highest presence version was written again as effective. A pending deletion hides no row.

**Fix.** A deletion that had hidden a moved row is written again as effective.

**Test.** `internal/testing/sim/testdata/suppressed_restores`.

**Cost.** Not measured.

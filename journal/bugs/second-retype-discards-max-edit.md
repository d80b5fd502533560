# A second retype discarded an edit of a `max` column

The history tester, a model, found it on running nodes, in an unreleased fix. A laptop raised 500 to 1000 during the second retype. The result was
500, with no conflict.

**Cause.** The retype writes the converted value as a new version, which was compared with the edit as a maximum.

**Fix.** `findGreatest` skips the version of a schema commit when an edit competes, as it skips that of a revert.

**Test.** `internal/testing/sim/testdata/suppression_limits`.

**Cost.** None known.

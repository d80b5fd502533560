# The third revert after a `restore` was withheld under `latest`

A tester, a model, found it. After `restore` and two reverts, the next revert left the row in a `delete` conflict although nobody had edited it.

**Cause.** The second revert took the surviving edit for an older write than its own copy, and wrote that copy as derived. The third then took the edit for a later one.

**Fix.** An edit does not lose to its own copy.

**Test.** `internal/testing/sim/testdata/policy_copies`.

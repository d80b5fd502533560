# A key update closed a `delete` conflict

The core tester, a model, found it on running nodes. A revert had left a pending deletion on an edited prescription. A cascaded key update removed it,
and nobody decided the conflict.

**Cause.** The update superseded every presence version of the old key, and wrote only `live` under the new one.

**Fix.** It writes the pending deletions again under the new key.

**Test.** `internal/testing/sim/testdata/arrivals`.

**Cost.** Not measured.

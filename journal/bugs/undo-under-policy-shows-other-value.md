# The immediate revert of an update showed another value under a policy

The intent oracle found it (`-survey policies`, seeds 5000619, 11000082, 12001467 and 12002628). A cell under `latest` or `max` showed an older write, in a conflict with a copy of a newer one.
An update settled that. Its revert then showed the copy, and hid the replaced value without a conflict.

**Cause.** The revert compared its prior value with the remaining version by the policy alone.

**Fix.** If the prior value had hidden that version in a conflict, and nobody else has replaced it, the revert returns both to that conflict.

**Test.** `internal/testing/sim/testdata/policy_copies`, and those seeds in `TestPolicyIntentHistories`.

# Open: a history with policies breaks a constraint

A developer, a model, found it with `TestPolicyHistories` (seed 40067), in the simulator only. It also fails without the recent fixes of reverts under policies.

**Symptom.** The simulator's check reports "breaks a constraint".

**Cause.** Not traced, and no fix was tried: there was no time.

**Test.** `TestOpenConstraintHistoryStillFails`.

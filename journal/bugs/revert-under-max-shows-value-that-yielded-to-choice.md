# Under `max`, a write and its revert replaced a chosen value by a greater one

The intent oracle found it (`-survey policies`, seed 42026480). A developer, a model, traced it.

**Symptom.** A value that a revert had put back yielded to the outcome of `choose`, in a conflict. After a write and its revert, the cell showed that value, and the conflict was closed.

**Cause.** An outcome is as late as its resolution, but its copy only as late as the write that was chosen. A value between the two stopped yielding.

**Fix.** `keepOutcomesShown` writes such a value again with a clock before the copy. An earlier clock can only make a value yield, which is a conflict.
Giving the copy the resolution's clock was rejected without a trial: it would stop yielding to a write that has lowered the cell.

**Cost.** One more write in such a revert. A value that reaches the reverting node only afterwards is not covered: it competes with the copy by value.

**Test.** That seed in `TestPolicyIntentHistories`, and `testdata/policy_copies`.

# Open: `restore` can return a wrong total after long chains of reverts and merges

A developer, a model, found it with `TestSumRevertHistories` (seed 3281), in the simulator only. It also fails without the fixes that came with that test.

**Symptom.** After both nodes and their branches have reverted the same differences and deletions several times, `restore` returns the row with another total than the requests give, and no conflict.

**Cause.** Not traced, and no fix was tried: there was no time.

**Test.** `TestOpenSumHistoryStillFails`.

# Three wrong totals under `sum`

The identity tester, a model, found them. None opened a conflict.

| Symptom | Cause | Fix |
|---|---|---|
| A stock of -3 showed 0. Two nodes added 20 and 30, and got 53. | Each difference included the 3. | The update writes the bound as a base, which counts once, and its difference from that. |
| The revert of an old difference changed a later stocktaking from 40 to 70. | It was subtracted from a base that had replaced it. | The revert leaves that base, beside a pending total. If the base arrives later, the revert's term, which now has its target's clock, is a doubt. |
| A revert had no effect against another node's undone revert, and could not be repeated. | The higher revision won. | Concurrent states of different parity are a doubt. |

**Cost.** Those conflicts, and 16 bytes in the term of a revert.

**Test.** `testdata/sum_reverts`.

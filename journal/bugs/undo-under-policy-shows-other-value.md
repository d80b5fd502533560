# The immediate revert of an update showed another value under a policy

The intent oracle found it (`-survey policies`, seeds 5000619, 11000082, 12001467 and 12002628). A cell under `latest` or `max` showed an older write, in a conflict with a copy of a newer one.
An update settled that. Its revert then showed the copy, and hid the replaced value without a conflict.

**Cause.** The revert compared its prior value with the remaining version by the policy alone.

**Fix.** If the prior value had hidden that version in a conflict, and nobody else has replaced it, the revert returns both to that conflict.

More seeds failed, all but the last under `max`:

| Seed | Fault | Fix |
|---|---|---|
| 12020341 | The revert of a resolution that had deleted the row returned only the shown value of a conflict, and lost the greater one. | It returns all values if they compete. |
| 12009478 | A prior value yielded to a branch's merge that had itself lost, in a needless conflict. | A pending merge counts only by its marks. |
| 12019215, 12029031 | A prior value yielded to a later but concurrent write, in a needless conflict. | The revert names each write from which the row's history leads only to older versions. |
| 12027168 | `restore` repeated only the greatest value, not the edit that it showed, so a concurrent revert removed that. | It repeats all. |
| 12029244 | A revert put back a lowered value behind a resolution's outcome, and had no visible effect. | That is a conflict. |
| 12056002 | The revert of a deletion showed the copy that had lost to the deleted value. | That copy becomes pending, in their conflict. |
| 12065691 | A revert ranked its prior value above a greater one, which then yielded in a needless conflict. | It does so only if the prior value was shown beside that. |
| 12028830, 12045200, 12047542 | A revert had shown a branch's value that had lost to a SQL write. Undoing the revert did not show that write again. | The write ranks as it did. |

**Test.** `internal/testing/sim/testdata/policy_copies`, and those seeds in `TestPolicyIntentHistories`.

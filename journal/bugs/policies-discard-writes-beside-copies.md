# `latest` and `max` discarded writes beside a revert, merge or restore

The identity and operations testers and a reviewer of root causes, all models, found it in 14 scripts. A branch's edit vanished after a reverted deletion, `restore`
reactivated a stopped prescription, two reverts lost the edit between them, and `repair` undid a correction. No conflict was open.

**Cause.** Reverts, merges and resolutions demote a version and rely on an `update` conflict to hold it. These policies had none. A copy also ranked by its own commit,
and was concurrent with the writes that had replaced its original.

**Fix** (`merge/policy.go`). A copy records its original's clock, a revert the writes that it undoes, and a write that lowers a `max` cell the values that it replaces.
Planners order `latest` by those clocks, and a `max` copy yields to a later lowering. Whatever the marks do not account for is an `update` conflict. A referential action is marked, and
competes with any other write of the reference. A change of policy or type supersedes a hidden version that it would show.

| Rejected | Why |
|---|---|
| Every copy competes as under `conflict` | The ordinary revert below a later edit, and each merge of an `ON UPDATE CURRENT_TIMESTAMP` column, would conflict. |
| `hadLost` compares identities | The revert of the later of two concurrent writes then showed the base, in a conflict, instead of the earlier write. |
| Refusing `latest` on a foreign key | It worked for people's writes, and scopes use it. |
| Showing the `latest` version by its original's clock | The stored indexes of such a column would change with its policy, under the same ID. So an older write that arrives after a copy is shown, in a conflict. |
| Writing only the greatest of a prior value and the losers | One revert of two commits then lost a concurrent write (`-survey policies`, seed 438). |
| Sorting prior values by clock | The revert of an update showed a merged edit that had lost to an older SQL write (seeds 548, 752). |

**Regressions.** The upgrade opened a conflict for each revert of format 4 beside a concurrent edit, whose prior value has no clock; the core tester, a model, found it. Such a value opens none now. And a stale mark of an undone revert
made a later revert skip the write that had returned (seeds 5000074, 5000820).

**Cost.** 16 bytes in each copy under these policies, and up to 64 in a lowered `max` cell. The conflicts above. A change between the two policies reads the table.

**Tests.** `testdata/policy_copies`, and `TestPolicyIntentHistories`, for which the intent oracle learned the policies.

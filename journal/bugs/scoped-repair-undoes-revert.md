# `repair` of a scoped node undid a revert

**Found by** a tester's fuzzer, a model's. After the restore of the only server, a row whose deletion had been reverted was hidden in a conflict. Under `max`, a reverted raise returned, in one order without a conflict.

**Cause.** A repeated write superseded nothing but other nodes' values under `max`. The deletion could be in the backup, in the laptop's own commits, or repeated by a stale laptop. And a laptop repeated its own commits even if
another had repeated their reverts.

**Fix.** A repeated return of a row, or value under `max`, supersedes the deletions or values that the laptop's base included and its record no longer had, also its own. An own uploaded deletion is pending beside a later return,
and an own value is omitted if a later version says that it undoes that.

**Failed attempt.** Omitting a write that any version undoes lost the revert of a revert, silently. Only a later version counts now.

The same fuzzer's seed 9107, in which a deleted row returned, passes since [the fix of replaced rows](scoped-repair-undoes-lost-deletions.md).

**Tests.** `TestScopedRepairRepeatsRevertOfDeletionAndMaximum`, `TestScopedRepairRepeatsRevertOfRevertedMaximum`.

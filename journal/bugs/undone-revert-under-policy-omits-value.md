# The revert of a revert did not return its value under `max` or `latest`

Found by the record tester, a model. A node wrote 47 and 89, reverted both in that order, and reverted the first revert. The cell stayed 0 without a conflict.

**Cause.** The first revert had superseded nothing, so its inverse had nothing to put back, although the second revert had skipped 47 because of it.

**Fix.** The inverse finds the undone write in the row's history by its mark, writes it again, and supersedes the value that stood in for it
(`reinstateUndoneWrites`). A later edit stays shown. If `gc` has collected that write, the inverse still only withdraws the revert's value.

**Failed attempt.** With its original priority, the write displaced a revert's copy of a later one under `latest` (`cell` seeds 172 and 357).

**Test.** `max_undone_revert_does_not_return_value.py`, `testdata/policy_copies`, and [the workload `cell`](withdrawn-max-value-overwrites-later-edit.md).

**Cost.** That revert reads the row's history. The time was not measured.

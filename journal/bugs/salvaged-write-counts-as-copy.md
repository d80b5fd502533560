# The rules for sums and `combine` took a salvaged write for a copy

The upgrade tester, a model, found it on running nodes. After a `repair` had committed a laptop's edits again, each of these happened without a conflict:

- The revert of an old difference changed a later count of 40 to 70.
- The laptop's revert had no effect, after another node had made the same one and undone it.
- `combine` counted two equal, computed changes once.

**Cause.** A salvaged version has the lost commit as its origin. These rules apply only to a first write, which they recognized by its lack of an origin.

**Fix.** `repair` marks such a version, and a copy drops the mark.

The policy `max` still takes it for a copy, which yields in a conflict to a later write that lowers the cell. A peer can have received the original and replaced it, and nothing tells that write from a concurrent one.

**Cost.** One mark on each salvaged term, computed value and replaced total.

**Test.** `TestRewrittenCommitConflictsWithRevertOfDifference`, and the scripts `revert_changes_sum_that_repair_salvaged`, `repair_hides_contradicted_sum_revert` and `combine_after_repair_counts_two_changes_once`.

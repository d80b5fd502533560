# A revert under `max` opened a conflict for a hidden write that had been replaced

Found by the policies tester, a model. [An earlier fix](copy-of-max-cell-omits-hidden-writes.md) had caused it. Two nodes wrote 44 and 54. One then wrote
49, 67 and 18, and reverted 49. A conflict offered 44.

**Cause.** The revert writes 44 again beside 54, but the write of 49 had named only the greater 54 as replaced.

**Fix.** A write that names a replaced value also names the other values that it supersedes (`markReplacedValues`).

**Test.** `max_revert_opens_conflict_for_replaced_hidden_write.py`. [A sibling on one node](open-reverts-under-policies.md) stays open.

**Cost.** Such a write has one more mark for each hidden value, within the same limit of 8.

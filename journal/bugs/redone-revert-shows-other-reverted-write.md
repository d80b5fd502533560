# Redoing a revert under `latest` or `max` showed another reverted write

Found by the final tester, a model. [An earlier fix](undone-revert-under-policy-omits-value.md) had caused it. A node wrote 41, 20 and 11, and reverted them,
newest first. It undid the revert of 20, and reverted that. The cell showed 11 without a conflict.

**Cause.** The copy of 20 kept the mark by which the revert of 11 had named that write. `reinstateUndoneWrites` took the mark for one of the commit to revert.

**Fix.** It skips a write that an earlier copy of the same value had already named (`inheritsUndoneMark`).

**Test.** `max_revert_chain_shows_other_reverted_write.py`. No random workload was extended: there was no time.

**Cost.** That revert reads the row's history again for each named write. The time was not measured.

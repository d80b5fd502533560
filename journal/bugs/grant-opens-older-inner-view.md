# A grant on a view reads an older inner view on a branch

The grants tester, a model, found it. It is open. On the account's older branch, a granted view reads the unmasked earlier version of a view inside it.

**Cause.** `CoversBranchObject` compares only the outer view's text, and the inner one has its definer's privileges.

**Fix.** None was tried, for lack of time. The comparison must include each view that the granted one reads.

**Test.** `open/stale_grants/view_grant_reads_older_inner_view_on_branch.py`, expected to fail.

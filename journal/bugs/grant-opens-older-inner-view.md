# A grant on a view read an older inner view on a branch

The grants tester, a model, found it. On the account's older branch, a granted view read the unmasked earlier version of a view inside it. Its fixer, a model, found the same for a table or a masking
function inside a view.

**Cause.** Only the text of the outer view was compared with the node's, and what it reads has its definer's privileges.

**Fix.** `history.GrantCoverage` compares the granted view, and each table, view and routine that its text names, transitively. Every identifier counts as a reference, so no clause is missed.
A granted function needs no comparison: on a branch it has only its caller's privileges.

**Cost.** On an own branch, such a grant is denied after any replacement of an inner object, also a harmless one or one that only shares a column's name, until the branch is refreshed or the grant is given on it.
Each check there scans the texts again; not measured.

**Test.** `TestGrantDoesNotCoverOlderDependencyOfBranch`, and `fixed/view_grant_reads_older_inner_view_on_branch.py`.

**Regression.** The statements tester, a model, found that replacing a procedure, table or view that is only named like a column denied the view's branch and `AS OF`. A view now uses no procedure, and a name whose
qualifier is no database counts only as a column (`TestGrantCoversViewAfterReplacementOfObjectNamedLikeItsColumn`, `fixed/unrelated_procedure_ends_view_grant_for_past.py`). An alias or other unqualified name still counts
(`open/view_names`). Telling those apart takes the parsed query; it was not attempted, since the error only denies.

**Open.** `ALTER VIEW` of an inner view to the same query also denies the own branch (`open/view_names/unchanged_inner_view_denies_own_branch.py`). There was no time for a fix.

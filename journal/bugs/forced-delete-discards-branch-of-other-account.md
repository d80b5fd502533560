# A forced delete discarded another account's branch

A lead of the access tester, a model. `EXECUTE` on `mesh_branch_delete` was enough to discard the unmerged changes of any branch.

**Cause.** Only that privilege was checked, which an account needs to delete its own branches.

**Fix.** In SQL and in the API, `force` needs the branch's creator, or `DROP` on the branch.

**Test.** `TestAccountDiscardsOnlyItsOwnBranch`.

**Cost.** An account that removes others' branches needs another grant.

# A grant on a view opened the table of that name on an earlier branch

The clients tester, a model, found it. An analyst made a branch. Root then renamed `patients`, created a narrow view of that name and granted it. On the branch, the analyst read the whole table.

**Cause.** An account's privileges on the node were copied to its branches by name.

**Fix.** A derived grant on one table follows the rule of `AS OF` (`history.CoversBranchObject`): the account also needs the privilege on that table's present name on the node.
It covers no view that the node has replaced by another. An explicit grant on the branch is unaffected.

**Cost.** After the node has replaced a table or changed a view, an account with only grants on single tables must refresh its branch to use that name there.

**Test.** `TestGrantDoesNotCoverOlderObjectOfBranch`.

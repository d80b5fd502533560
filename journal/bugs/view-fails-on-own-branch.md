# A view failed on its reader's own branch

Found by the access tester, a model. An account could read a view on `main`, but not on the branch that it had created.

**Cause.** The definer was asked for privileges on the branch, and had them only on `main`.

**Fix.** On a branch that the reader created, the definer's privileges on the node count too. On other branches they do not, or an account that
may create a view there could read all of the branch through it.

**Test.** `TestViewWorksOnTheReadersOwnBranch`.

**Cost.** None.

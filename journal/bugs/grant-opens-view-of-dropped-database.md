# A grant opened the view of a dropped database on a branch

The grants tester, a model, found it. After `DROP DATABASE` and `CREATE DATABASE`, a grant on a new view opened the old view of that name on the account's older branch.

**Cause.** `HasReplacedView` took the views of the dropped database for present ones.

**Fix.** It compares the branch's view with that of the live database of the same name.

**Test.** `TestGrantDoesNotCoverViewOfDroppedDatabase`.

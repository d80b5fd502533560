# Open cursors escaped the memory limit

A lead of the access tester, a model. Each cursor of a routine could hold up to the limit of a statement, without counting towards it.

**Cause.** Its rows were charged only while its query ran. A cursor of the MySQL protocol keeps its statement running, and so was charged.

**Fix.** The rows count until `CLOSE` or the end of the cursor's block.

**Test.** `TestOpenCursorsStayCharged`.

**Cost.** A routine whose cursors together exceed 1 GiB fails with error 1038.

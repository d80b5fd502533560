# An index could not be reverted twice, and a branch undid another node's schema change

The identity and migrations testers, both models, found it. After the revert of its revert, a commit that added an index failed with 1091. A branch that dropped a trigger and undid that returned the trigger
after a server had dropped it. One that tried `sum` removed the node's `sum`.

**Cause.** A member that is created again gets a new ID, so an inverse named a dropped one, and a merge kept the pair for its later changes. A tried type or policy was kept for the values that it left.

**Fix.** An inverse follows a dropped member to the live one with its definition. A merge omits the pair, and gives the branch's later changes the node's ID. `allow_other_types` replaces a tried type or `sum`.

**Limit.** The pair stays for a column of a key, for a member whose table changed in between, and for a trigger that would change its position.

**Test.** `testdata/undone_schema_changes`.

# `restore` showed another row than its conflict listed

The core tester, a model, found it on running nodes. A cascade deleted a child. Another row took its key, and was deleted too. Restoring the parent opened a
`delete` conflict with the child's values, and restoring that showed the other row. It was a regression of [holding such children in conflicts](restore-omits-child-with-reused-key.md).

**Cause.** A `delete` conflict restores the latest row with its key, but only the earlier row's values were written to it.

**Fix.** The conflict lists both rows. Restoring it shows the later one, with the child's values in `update` conflicts. Returning the child at once, since its
key is free, would be better, and was not built: it needs the child's identity back for its own children.

**Test.** `internal/testing/sim/testdata/restored_children`, first scenario.

**Cost.** The resolution writes the values of one more row. Speed was not measured.

A reviewer, a model, who did not write the change, confirmed the changed conflict in `restored_children`, because it lists all of its earlier values
and adds those of the other row.

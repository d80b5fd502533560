# A group mixed columns that two nodes had added to it

The merge tester, a model, found it on running nodes. The row showed one node's drug and dose with the other's unit.

**Cause.** A column in which the shown write had no version showed its highest one.

**Fix.** If the column was added to the group and each of its writes is concurrent with the shown one, it shows its default, in an `update` conflict.

**Test.** `internal/testing/sim/testdata/implied_versions`, and the reference in the random histories.

**Cost.** It is part of semantics version 3. Reading a column that was added to a group decodes the whole row. Not measured.

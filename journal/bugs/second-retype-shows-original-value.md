# A second retype showed the value as first written

The merge tester, a model, found it on running nodes. `'007'` showed as 7 under `INT`, and as `'007'` again under a later `VARCHAR`.

**Cause.** A stored value is converted directly to the latest type.

**Fix.** A retype of a column that can hold values of an earlier type writes the cells in which converting the shown value gives another result.
Converting through every earlier type on read was rejected: a version does not record its type, and a revert writes old values under a new clock.

**Test.** `internal/testing/sim/testdata/retypes`.

**Cost.** Such a retype scans the table once more, and its commit can hold every row. A concurrent edit of a rewritten cell is an `update` conflict.
Not measured.

# The revert of a copy to an older table returned a deleted row

The history tester, a model, found it on running nodes. The copy's table was older than the dropped one, and had other column names.

**Cause.** `INSERT ... SELECT` marked only copies to a newer table, and values are compared by column name.

**Fix.** A copy to any other table is marked.

**Test.** The scenario `reverts_of_copies`.

**Cost.** 9 bytes in each such row. Speed was not measured.

# Reverting a column's copy undid a later `NULL`

Found by the SQL tester, a model. The old column returned with its value, and the new one was dropped with no conflict.

**Cause.** A value equal to the column's default counted as no data, since every insert writes one.

**Fix.** It counts if an update assigned it and the reverted commits wrote rows of that table, except in a group, whose writes repeat values.

**Test.** The scenario `reverts_of_migrations`.

**Cost.** Such a revert keeps the column, or is refused.

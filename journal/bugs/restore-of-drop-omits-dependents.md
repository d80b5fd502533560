# `restore` of a drop returned a table without its triggers

The identity and migrations testers, both models, found it. Later inserts were not audited, and no conflict said so. An index, check or foreign key that the same `ALTER` had dropped by name stayed dropped too.
And the `restore` of a patient omitted a bed's cleared reference, if its column had been replaced since.

**Cause.** The resolution wrote only `RestoreTable` or `RestoreColumn`, and skipped dropped columns on purpose.

**Fix.** `Catalog.UndoDrop` also inverts the drops of that commit which belong to the object, and the drop of its database. A reference returns to a dropped column, where a `schema` conflict holds it.

**Limit.** An inverse that cannot apply, such as an index whose name is taken or whose other column stays dropped, is left out.

**Test.** `testdata/undone_schema_changes`.

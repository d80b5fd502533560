# A word in a restored branch's view delivered a dropped column or table

**Found by** the merges tester, a model. The alias `score` returned the dropped column `patients.score` on every node, so inserts failed. The column `name` returned the dropped table `name` with its rows.

**Cause.** [A fix](faults-in-the-fixes-of-restores.md) took each word of a view, trigger or routine for a reference.

**Fix.** Only certain references count: a name where the grammar expects a table, a called routine, and a column whose qualifier means one table. The stored text of a view qualifies its columns.

**Open.** A routine or trigger arrives without an omitted column that it does not qualify, or an object that it names only in a string. It then fails with an error (`procedure_arrives_without_unqualified_column.py`).
Matching such words was the failed attempt: they can be variables or aliases. Resolving them needs the binder, which the schema package cannot import; there was no time for that.

**Tests.** `TestTextReferencesOmitAliasesVariablesAndStrings` and `restored_branch_alias_delivers_dropped_column.py`.

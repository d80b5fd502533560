# Faults of migrations that have no fix (open)

The migrations tester, a model, noted these, and they repeated on running nodes. The first two have a script in `test/knownbugs/testdata/open`.

| Fault | Cause | State |
|---|---|---|
| A version that `max` has hidden refuses a retype with 1265. | The retype supersedes a hidden version only if the new type would show it. | Letting `exposesSettledVersion` select an unfit version too was tried. The statement still failed, for a reason that was not found. |
| A second retype of a node-local table shows `'007'` instead of `'7'`. | The retype's commit converts only replicated rows. | Not attempted. Each node would have to convert its rows when it applies the change. |
| A row that was inserted while a column was dropped shows NULL after the revert of that drop, not the default. | It has no version of the column. | Not attempted. Under `NOT NULL` it is a `check` conflict. |

Three needless conflicts stay, because nothing records which parent was meant: a late child after a second foreign key on the same columns, a reference that a revert returns after its foreign key has moved to rows that
are no copies, and an orphan of a reloaded table whose parent is then inserted with `foreign_key_checks = 1`.

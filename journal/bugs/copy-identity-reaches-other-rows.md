# The identity of a copy reached other rows, or matched no child

The applications and core testers, both models, found these regressions of [the identities of copies](moved-foreign-key-gives-child-another-parent.md). `TestRandomMigrations` found the last fault.

| How it showed | Cause | Fix |
|---|---|---|
| A new patient under a deleted one's key took her offline children, without a conflict, if any older table had a row with that key and equal flags. A branch's `REPLACE` of such a row did not merge. | Both rows were inferred to be copies of that row, and got one identity. | An inferred copy gets the identity only if all common columns are equal, it is the first row of its key, and no other table refers to its table. A statement's copy gets it if one of the last two holds. |
| A row that was concurrent with a new foreign key to a table of copies was a conflict. | A reference without a mark means the default identity. | The `ADD` records by which bits its copied parents differ from their defaults, and such a reference means those rows too. |
| A child joined the copy of an earlier holder of its key. | Its parent had taken the key before the creation of the new table by the clocks, but after the snapshot of the copy. | The `ADD` also tests the recorded snapshot. |

**Rejected.** Deriving the accepted bits from the catalog: a copy of a copy has the XOR of several tables, and all combinations of 80 tables would match one reused key in a million.

**Cost.** The `ADD` scans a parent that has copies. If an application converts values while it copies, or fills a table that already has children, each late child of a moved foreign key is a conflict.

**Tests.** `TestResemblingRowsGetNoCommonIdentity`, `TestMovedForeignKeyGivesNoChildToAResemblingRow`, `TestNewForeignKeyToCopiedRowsAcceptsLateChildren`, `TestMovedForeignKeyKeepsTheChildOfAParentThatTheCopyMissed`.

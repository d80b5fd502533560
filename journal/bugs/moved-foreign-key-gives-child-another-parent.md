# A moved foreign key gave a child another parent

The identity and migrations testers, both models, found it. After the patients were copied to a new table and the foreign key was moved, a laptop's prescription joined whichever patient had its key there:
a renumbered one, a new one with a deleted patient's key, or the one that the laptop had replaced. No conflict was open.

**Cause.** A mark's subject includes the parent table, so the marks were ignored after the move. A reference without one means the default identity of its key, which is the same in every table.

**Fix.** The copy of a row of a referenced table has its original's identity, XOR a hash of that table. An added foreign key names its predecessor, and converts the identity that a child means along that chain.
So the children of copies need no write, any other row matches only a child that names it, and the conversion can be undone when the foreign key returns. `ADD FOREIGN KEY` still adopts the children that a
migration has matched to other rows, but not one that was in a conflict, is concurrent with a step, or means a row that took a used key during the migration. `TestRandomMigrations` found the last.

The core tester, a model, found that the first version left every child in a conflict if the foreign key moved back, if the migration deleted only some old parents, or if another node had run it under format 4.
A child now returns by the marks of its own reference, a deletion after the old foreign key's drop is the migration's, and a copy without an identity takes that of an equal one.

**Rejected.** Giving a copy its original's identity, and each other row a new one, needs to know at each insert that the table will become a parent. Under a new name nothing says so.

**Cost.** 8 bytes for each copied parent. A child of a row that is no copy has a mark. After a copy under other keys, the `ADD` writes every child, and each late child is a conflict. A second foreign key that is
added to the same columns counts as a move.

These identities caused [faults of their own](copy-identity-reaches-other-rows.md).

**Open.** Each late child is a needless conflict if only format 4 made the copy.

The children of [concurrent inserts](copy-joins-child-of-colliding-insert.md) needed more.

**Tests.** `TestMovedForeignKeyKeepsEachChildWithItsParent`, `TestRandomMigrations`.

# A laptop's deletion hid another clinic's row

**Found by** the scoped simulator. Two clinics' visits had one key. A laptop deleted its patient, and the cascade hid the other clinic's visit in a `delete` conflict. On a full laptop the row showed the other parent, and stayed.

**Cause.** A deletion hides every insert of its row. The action `delete` was refused for a row with outside values, but `DELETE`, `REPLACE` and cascades were not.

**Fix.** They are refused too, once the laptop has downloaded the collision.

**Cost.** Such a row, and an ancestor that cascades to it, can be deleted only on a server until the collision is resolved.

**Tests.** `TestDeletionOfCollisionWithOutsideInsertIsRefused`, `TestDeletionOfCollisionWithinScopeWorks`.

# Migrations in opposite orders removed a constraint

The migrations and siblings testers, both models, found it. Two nodes each replaced a foreign key, index, check or trigger twice, in opposite orders. After a sync none was left, and no conflict was open.

**Cause.** Equal creations count once, so each node's drop removed the other's last definition.

**Fix.** A creation names the dropped object with its name, and a drop lists those of the creations that it has seen. An equal creation that replaces another object is another step: it stays, with a conflict.
A stale node that repeats a prefix of one migration still opens none.

**Cost.** Two optional fields. Both definitions stay, so one also has the conflict of its name.

**Test.** `TestMigrationsInOppositeOrdersKeepAConstraint`.

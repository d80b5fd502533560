# Children passed to the rows of a recreated parent table

The merge tester, a model, found it on running nodes. One node dropped `patients`, created it again and inserted Bob as 1. A prescription that another
node had written for Ann showed under Bob, with no conflict.

**Cause.** Every foreign key was bound again by name, and the default identity of a row does not depend on its table.

**Fix.** A foreign key that the author of the drop had not seen stays unbound. A table that takes the name of a referenced one gives each row an
identity of its own, so it adopts only the children that the author of the row saw.

**Test.** `internal/testing/sim/testdata/replaced_parents`.

**Cost.** It is part of semantics version 3. Rows of such a table, and references to them, store about 8 more bytes, and inserting them writes each
existing child once. Loading a dump over existing tables takes that path. Speed was not measured.

# A view hid a concurrently created table

The merge tester, a model, found it on running nodes. `SELECT` read the view, the rows of the table were unreachable, and no conflict was listed.

**Cause.** Names were compared only among objects of one kind.

**Fix.** The table keeps the name. The view is inactive, and a conflict holds its text.

**Test.** `internal/testing/sim/testdata/concurrent_definitions`.

**Cost.** It is part of semantics version 3. Speed was not measured.

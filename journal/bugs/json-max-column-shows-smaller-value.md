# `mesh:merge=max` on JSON showed 9 over 10

The core tester, a model, found it on running nodes. The 10 was in no conflict.

**Cause.** The greatest value was chosen by its key encoding, which does not order JSON.

**Fix.** The comment is refused on a type without an order. Where an existing column or a merge has it, the values conflict as in any column.

**Test.** `internal/testing/sim/testdata/repeated_writes`.

**Cost.** It is part of semantics version 3. A dump with such a column loads only after the comment is removed.

# Two wider types of a key left a row that could not be written

The merge tester, a model, found it on running nodes. One node changed a `CHAR(4)` key to `VARCHAR(6)`, and another to `CHAR(8)`. A row with a long
key failed every `UPDATE` and `DELETE` with 1406.

**Cause.** If neither type contained the other, the first stood.

**Fix.** Two text types combine into a `VARCHAR` of the greater length. A signed and an unsigned `BIGINT` give the signed one. A key of 2^63 or more that was
inserted under the unsigned type [is then in a conflict](concurrent-signed-key-makes-table-unreadable.md): no integer type holds both ranges, and a `DECIMAL` encodes keys differently.

**Test.** `internal/testing/sim/testdata/concurrent_definitions`.

**Cost.** It is part of semantics version 3. Speed was not measured.

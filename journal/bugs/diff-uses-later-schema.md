# `diff` used a later schema

Found by the history tester, a model. `diff FROM TO` reported no change once the changed column was dropped or retyped.

**Cause.** Both sides were projected through the current definitions.

**Fix.** They use the schema of the commits through TO.

**Test.** `TestDiffUsesTheSchemaOfItsEnd` in `internal/history`.

**Cost.** Not measured.

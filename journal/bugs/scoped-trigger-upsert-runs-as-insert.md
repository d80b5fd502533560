# A trigger's upsert of a `full_only` table runs as an insert

**Found by** the clients tester, a model.

**Cause.** Only a client's own statement said that it acts on duplicates.

**Fix.** A trigger's statement does too, and is refused.

**Test.** `TestUpsertOfFullOnlyTableIsRefused`.

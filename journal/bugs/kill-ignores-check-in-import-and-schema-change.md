# `KILL` did not interrupt a `CHECK` in an import or a schema change

**Found by** a model, in the manual's limits.

**Symptom.** One slow evaluation of a `CHECK` or generated column kept `ALTER TABLE` or an import running for minutes after `KILL`. A small import held the write lock meanwhile.

**Cause.** The fold and the bulk insert evaluated without a context.

**Fix.** Both use that of their job, and fail with its error, so a cancelled result is never stored. An import into a table with such an expression always commits as a merge job, which can be cancelled.

**Test.** `TestKillEndsStoredExpressionInSchemaChangeAndImport`.

**Cost.** Each such import starts an epoch. A group commit is shared between transactions, so its evaluation, which repeats one that has already ended, stays uninterrupted. So does that of a scan.

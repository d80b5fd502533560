# `SET SESSION TRANSACTION READ ONLY` applied to the open transaction

The clients tester, a model, found it on running nodes. Its later writes failed with error 1792. In MySQL, the setting applies only to later transactions.

**Cause.** `keepAccessMode` kept only the mode `READ ONLY`.

**Fix.** It keeps both modes, and `BEGIN` takes neither from an open transaction.

**Cost.** None known.

**Test.** `TestWritableTransactionStaysWritable`.

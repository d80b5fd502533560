# Reverting a copy migration returned a deleted row

Found by the history tester, a model. The row had been deleted from the copy, and no conflict said so.

**Cause.** The check of a drop reads only shown rows.

**Fix.** The revert is refused if it restores a table, and drops a copy of it in which another commit deleted one of its rows.

**Test.** The scenario `reverts_of_migrations`.

**Cost.** That refusal, and a scan of the copy; not measured.

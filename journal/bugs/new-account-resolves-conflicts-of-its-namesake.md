# A new account resolved the conflicts of its dropped namesake

The privileges tester, a model, dropped `locum` and created another. With only `mesh_resolve_own`, the new account deleted a row of the old one's conflict.

**Cause.** A commit's author was only the user name.

**Fix.** The generation of an account whose name was used before is marked, and its commits record it. A conflict is one's own only if the generations are equal. Other accounts' commits are unchanged.

**Rejected.** Testing whether a commit follows the account's creation needs the log, which a scoped node lacks. Clocks would pass a later edit of an offline laptop.

**Limit.** An account that a release before format 5 created again has no mark, nor has one that two administrators create while apart.

**Test.** `TestNewAccountOwnsNoConflictOfItsDroppedNamesake` in internal/sql/engine.

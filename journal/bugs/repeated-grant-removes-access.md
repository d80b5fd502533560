# A repeated GRANT removed access

Found by the access tester, a model. One administrator reset an account and granted it a privilege. Another, which had received neither, granted the same, and the account lost it.

**Cause.** The version of the account's grants was in the value of a grant's setting, so the stale `GRANT` overwrote the valid one.

**Fix.** The version is a suffix of the key. Each `REVOKE` also gives its grant a new version, so it now wins over every `GRANT` that has not seen it,
whatever the clocks say. Before, a later concurrent `GRANT` stood.

**Test.** `TestConcurrentGrantsAndRevocations`.

**Cost.** New setting keys in format 3. A grant of format 1 or 2 has the empty version. A `REVOKE` from a long-offline administrator also removes a newer `GRANT`.

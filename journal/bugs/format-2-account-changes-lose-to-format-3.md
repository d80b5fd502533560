# A `REVOKE` or `CREATE USER` of format 2 lost to an earlier statement of format 3

The accounts tester, a model, found it on running nodes. During a rolling upgrade the account kept a revoked privilege, or the earlier of two accounts stood.

**Cause.** Format 3 adds a generation and versions to the keys of accounts and grants. Format 2 writes only the plain keys, which were then no longer read.

**Fix.** A record of format 2 is read with the generation and the versions that its statement implies.

**Failed attempt.** The first rule took the grants that `DROP USER` deletes for revoked, which voided those of a later account. A tester of the fix, a model, found that.

**Test.** `TestFormat2AccountChangesImplyVersionsAndGenerations`. The tester's two scripts passed on running nodes.

**Cost.** One more setting in memory for each grant that format 2 revoked. Nothing stored changes. A `GRANT` that an earlier, unreleased build of format 3 made after
such a `REVOKE` lacks the version, and must be repeated.

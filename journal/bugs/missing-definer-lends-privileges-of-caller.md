# A missing definer had the caller's privileges

The privileges tester, a model, dropped an account whose trigger called a procedure. A copy of `patients` that had been denied then succeeded at `root`'s next insert.
On a laptop whose scope lists its accounts, the views and functions of an unlisted definer failed instead.

**Cause.** A definer that was not in the grant tables counted as none. A scope withholds the record with an account's password, which is also what creates the account.

**Fix.** A named definer that does not exist has no privileges. A scoped node loads each grantee whose credentials are withheld as a locked account, which can have no session.

**Cost.** The functions of a dropped account fail until they are created again.

**Tests.** `TestMissingDefinerHasNoPrivileges` in internal/sql/engine, and `scope_accounts_disable_views_of_other_definers.py` in test/knownbugs.

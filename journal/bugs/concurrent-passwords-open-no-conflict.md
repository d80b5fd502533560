# Concurrent passwords open no conflict

An audit, by a model, listed it. Grants and drops merge towards less access, but of two new passwords the later stood unreported. So did the later of two accounts of one name.

**Cause.** An account record has an order and no causal context, and conflicts are derived from rows and schema changes only.

**Fix.** A commit that creates an account or role, or sets a password, also has the schema change `set_credentials`. It names the account and the earlier such changes that its author had seen.
Two that have not seen each other are a `schema` conflict. The signed record still decides which password stands. The conflict does not hold the other one, since it must not show a hash.

**Test.** `TestConcurrentCredentialsOpenAConflict` and `TestCredentialsConflictCloses`.

**Cost.** These statements wait for a running merge, start an epoch and rebuild the catalog, as DDL does; not measured.
Two equal passwords conflict too, because their salts differ. Changes that were made under format 1 or 2 open no conflict.

A reviewer, a model, who did not write the change, confirmed that the existing tests only pass the new transaction argument, and expect what they did.

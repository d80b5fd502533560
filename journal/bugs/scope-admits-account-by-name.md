# A scope's list of accounts admits a new account with a dropped one's name

**Found by** a developer, a model, by reading. It is unchanged, and the manual says that the list is of names.

**Rejected.** Binding each name to its account's generation. A provisioning script that runs `DROP USER` and `CREATE USER` to reset its accounts would then remove every nurse's hash from each laptop at its next sync,
and lock them out offline, while `scope list` still named them. Only an administrator can create the account, and the new one has none of the dropped one's privileges. This was argued, and not built.

# A scope's list of accounts accepted a dropped user

Found by the console tester, a model. `scope set-accounts` accepted a dropped user or a role, after which only `root` could log in on the scope's laptops.

**Cause.** The check matched any setting with that user's credentials, and a password's setting outlasts its account.

**Fix.** Only an account's own setting counts, and no role. `scope_accounts_accept_dropped_user.py` shows it. A list that names a role is now refused; a listed user's roles arrive anyway.

# A scope's list of accounts admitted a new account with a dropped one's name

**Found by** a developer, a model, by reading.

**Cause.** The list held only names.

**Fix.** It also records the setting key, with its generation, of each account that has one of those names. A list of format 4 has no keys, and admits no account whose name was reused since the upgrade.
If two lists overlap, a name in both admits the account that either knew.

**Cost.** A script that resets its accounts by `DROP USER` and `CREATE USER` must set the list again, or those users cannot log in on the scope's nodes after their next sync. The fix was first rejected for that reason.
The scopes' warnings now name such accounts.

**Tests.** `TestScopeAdmitsOnlyTheAccountsThatItsListMeant`, `new_account_takes_listing_of_dropped_one.py`.

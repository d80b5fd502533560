# `serve` and `status` exited if the accounts were damaged

An operator tester, a model, found it on running nodes. The store opened, and reading its members then failed with Pebble's own error. There was no status, and no advice to run `repair`.

**Cause.** Only a failure to open the store led to the substitute store.

**Fix.** Damage that stops any later part from starting now makes the node check its files, which corrects a flipped bit, and try again. If that fails, it serves only its status.

**Test.** `TestNodeOpensWhicheverPartOfItsAccountsTableIsDamaged`.

**Cost.** Such a start reads all tables.

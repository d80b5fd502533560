# The repair of a format 1 directory dropped all accounts

The operator tester, a model, deleted the manifest of an administrator that had not been upgraded yet, and repaired it with the new release.
The administrator and every later member had no accounts, and nothing reported that.

Format 1 kept accounts in unsigned settings, which a store adopts only if it was created in that format. The replacement was a new store.

`repair` now reads the initial format from the damaged files. For format 1 it records which commits those held, and the node adopts the
accounts that they wrote, also when they return by a later sync. `TestRepairKeepsTheAccountsOfFormat1` in `test/compatibility` shows it.
The fix adds one local key.

**Cost.** Not measured.

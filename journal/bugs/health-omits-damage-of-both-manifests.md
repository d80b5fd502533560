# Damage to both copies of the manifest was not recorded

The operator tester, a model, found it on running nodes. `verify` failed, but `/health` stayed 200.

**Cause.** The check returned an error without a finding, and never read the mirror of an intact manifest.

**Fix.** It records a finding, and restores either copy from the other.

**Test.** `TestCheckOfARunningStoreRestoresItsManifest`.

**Cost.** None.

# An interleaved key repeats an outside key

**Found by** the scopes tester, a model.

**Cause.** Under `auto_increment_increment`, a key follows the highest that the node holds.

**Fix.** A scoped node refuses it as it does an explicit key, except in a shared table.

**Test.** `TestInterleavedKeyIsRefusedUnlessTableIsWhole`.

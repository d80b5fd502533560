# A branch's lazy values were evicted, leaked and silently lost

**Found by** the values and operations testers, both models.

**How it showed.** `gc --evict-values` removed a photo that a branch needed, and the servers later collected it. A bundle carried a photo of a private branch. A damaged photo of a branch passed `backup` and `repair`.

**Cause.** A branch's write made an ordinary pin, and a server's "not needed" counted as a confirmation. No server knows of a branch.

**Fix.** A branch's pin has its own state, which is neither offered nor bundled. "Not needed" is a third state. The loss of either is reported as damage. Eviction marks the branches as a collection does, and `backup` counts what they lack.

**Cost.** A laptop evicts nothing that a branch references, and nothing while a branch is damaged.

**Still possible.** A branch on a laptop can reference a photo that the laptop does not hold. The servers collect it once their own rows and history no longer have it.

**Tests.** `TestValuesOfABranchStayPrivateAndAreNeverEvicted`, `TestValuesThatNoServerHoldsAreNeitherCachedNorSilentlyLost`.

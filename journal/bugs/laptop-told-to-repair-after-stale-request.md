# A laptop is told to run `repair` after a sync with another

**Found by** the scoped simulator, in seed 241 of `TestPromisesHoldWithCrossReferences`.

**Cause.** A laptop requested another's tail, and then installed that one's base, which had a part of it. It took the refusal of its outdated request for a gap in the other's log.

**Fix.** A refusal is an error only if the node still lacks the start of each requested range.

**Test.** That seed.

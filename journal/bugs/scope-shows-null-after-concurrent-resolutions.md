# A scope shows NULL after two resolutions of a collision

**Found by** a survey of `TestPromisesHoldUnderFaults`, seed 304. It was first taken for a gap of the oracle.

**Cause.** While another column keeps a collision open, a scope read a resolution's value only if it was the cell's only version. Two concurrent resolutions withheld each other, and had superseded the scope's own value.

**Fix.** A scope reads a resolution's value unless the cell still has a value for only some of the inserts. Either resolution alone had opened its value already.

**Test.** That seed, and `TestConcurrentResolutionsOfCollisionLeaveAValueInScope`.

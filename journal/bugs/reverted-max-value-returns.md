# A `max` column showed a reverted value again

Found by the core tester, a model. Two updates were reverted, oldest first. The column showed the first one's value, with no conflict.

**Cause.** The first revert left a pending value, which a `max` column neither shows nor lists, and the second put back its own prior value.

**Fix.** A revert that would put back the value of such a reverted commit takes the pending value instead, also when it restores a deleted
row.

**Test.** `internal/testing/sim/testdata/revert_origins`, last scenario.

**Cost.** Not measured.

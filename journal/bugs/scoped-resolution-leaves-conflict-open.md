# A laptop's `keep` succeeded and left the conflict open

**Found by** the scoped simulator, for a hidden row with values outside the scope.

**Cause.** The refusal examined the rows that a resolution writes. This one wrote only the marker of an earlier row with the key, whose range covered the hidden one.

**Fix.** It also examines the conflict's own row.

**Test.** Seed 540078 of `TestScopedAndFullLaptopsGiveEqualResultsWithCrossReferences`.

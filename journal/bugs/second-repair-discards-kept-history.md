# A second `repair` discarded the history that the first had kept

The operations tester, a model, found it. The commits were readable, and the report said that no edit was lost.

**Cause.** `loadEpochs` chose an epoch's record by `Last+Pruned`. A repair stores two records with equal sums, and the one without `KeptCount` could win.

**Fix.** Of two such records, the one with the higher storage sequence number wins. The higher `KeptCount` would not do, since `gc` lowers it.

**Test.** `TestRepairKeepsTheHistoryThatThePeerHasCollected/two_repairs`.

**Cost.** No format changed. Speed was not measured.

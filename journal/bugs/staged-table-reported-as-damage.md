# One failed read of a staged table was recorded as damage of the store

**Found by** the `durability` tester, a model, under load. The finding named `store/1.sst`, which does not exist, and needed a `repair`.

**Cause.** Every table that the store's file system opened reported its read errors, by its base name.

**Fix.** Only the tables in the store's own directory do. The job that staged the other fails, and its peer sends the commits again.

**Test.** `TestFailedReadOfAStagedTableIsNoDamageOfTheStore`.

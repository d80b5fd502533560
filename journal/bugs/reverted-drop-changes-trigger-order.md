# A reverted drop changed the order of triggers

Found by the access tester, a model. After a revert of `DROP TABLE`, a limiting trigger ran before a converting one, and stored 9000 for
4000.

**Cause.** A revert creates the objects again, in reverse order, and triggers run in order of creation.

**Fix.** The catalog gives an object the index of the first one with its name and creation time, which a revert keeps. Reversing the
revert's changes would not have covered `DROP TRIGGER`.

**Test.** `TestRevertedDropKeepsTheOrderOfTriggers`.

**Cost.** Triggers that an earlier revert reordered return to their first order at the upgrade.

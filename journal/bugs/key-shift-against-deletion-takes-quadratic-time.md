# A shift of all keys against a deletion took quadratic time

The core tester, a model, found it on running nodes. One node ran `SET id = id + 1` on 4,000 rows, and another deleted them. The sync took 9.5 CPU
seconds, a conflict listing 28, and each later key update 15. It was a regression of [tracing a row through any number of key updates](repeated-key-update-shows-deleted-row.md).

**Cause.** The search for a moved row followed every move that a key recorded. A shift links the moves of all rows into one chain, which was read for each row.

**Fix.** The search follows any number of moves whose mark names its row, and at most 8 others. It cannot skip all others: a revert records a move without that mark.

**Test.** `TestFindMovedKeysFollowsOnlyTheMovesOfItsRow` counts the reads. The reference of the random histories has the same limit.

**Cost.** The limit is part of semantics version 3. A row is not traced if more than 8 of the keys that it passed have lost its mark.

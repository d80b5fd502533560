# A collection waited forever on a damaged table

The operator tester, a model, found it on running nodes. One flipped bit was never corrected, and `verify` and `backup` hung.

**Cause.** The collection waited for a compaction that Pebble retried without end, and held the lock that the correction needs.

**Fix.** `CompactRange` fails when background work cannot read a table. The correction then runs, and a later compaction frees the space.

**Test.** `TestCompactionOfADamagedTableFailsInsteadOfWaiting`.

**Cost.** That `gc` reports an error although it has collected.

# The revert of a deletion showed a value that had lost, after a separation

The intent survey found it, with the mixed seeds 150002028 and 900001246.

**Cause.** A version without stored tags means the insert of its own epoch, or else the one with tag zero. While its row had no insert, it thus passed for a stray of a separated insert with tag zero.
The planner did not see it, and left it above the value that it wrote.

**Fix.** A draft sorts out the strays again once the inserts have returned. Counting the tags of the deletion did not help, because that is removed before they are written.

**Test.** `TestMixedIntentRegressions`.

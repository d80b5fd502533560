# Undoing the revert of two writes showed the one that the other had replaced

A lead of the policies tester, which a developer reduced; both are models. A node wrote 5604, 3005 and 1107 to a `max` cell, reverted the first two in one call,
then the third, and then that call. The cell showed 5604 without a conflict.

**Cause.** `reinstateUndoneWrites` wrote again the write that the revert's first mark names, which is the oldest of several.

**Fix.** It takes the latest of the named writes.

**Test.** `max_undone_revert_of_two_writes_shows_replaced_value.py`.

**Cost.** None known.

# A copy of a greater `max` value hid a later write without a conflict

The intent oracle found it (`-survey policies`).

| Seed | History | Cause |
|---|---|---|
| 12074883 | A merge sets the cell, a write raises it, and another lowers it. The node is restored from a backup, and merges the branch again. | A first merge yielded only to a write that named it, and a write names only the greater values that it replaces. |
| 31004968 | `keep` discards an edit of a deleted row, which returns and gets a smaller value. Another node restores the edit. | A copy yielded only to a write that had lowered the cell. Here the resolution had. |

**Fix.** A merged value records the clock of its branch write, and each later write of the cell inherits the highest. A first merge yields to a lowering write whose clock is no lower than its own.
A write that replaces the value of a revert or resolution counts as lowering. In both cases the greater value is in an `update` conflict.

The first version counted any lowering in the cell's past, because its marks are inherited. After one old lowering or revert, ordinary raises then opened conflicts, which a tester (a model) found.
Now only a mark that the copy lacks counts. A write that replaces a revert's or resolution's value also names that commit, so that its mark is new.

Naming each merged commit was rejected: the first merge can hold only a later write of the branch than the second does. Yielding to every lowering write would make ordinary merges conflict.

**Cost.** Two marks on each write of a `max` cell that a merge has written, and up to 8 after reverts or resolutions. Columns with `ON UPDATE` get neither. If two branches write one cell, and the later write lowers it, their merges now conflict.

**Test.** `internal/testing/sim/testdata/policy_descendants`, both seeds, and the scripts `max_shows_lower_of_two_branch_merges` and `max_shows_lower_raise_after_earlier_revert`.

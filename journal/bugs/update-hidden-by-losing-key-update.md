# An update was hidden by a key update that had lost

The intent oracle found it (`-survey keys`, seed 11001578). Two nodes updated a key with different doses in its group. A later `SET dose` on one of them was acknowledged, but the table showed the dose that had lost.

**Cause.** A write that changes the key ranks above the other writes of its group, and the losing one stays in its conflict.

**Fix.** An update that leaves such a version in its cell takes the same mark, so their clocks decide.

Seeds 11000720 and 11000723 showed that a key update moves a hidden duplicate without writing its group, so a concurrent edit of the dose merged with the new key. It now writes the group again.
The oracle had also not counted the moved duplicate's own values as written.

Seeds 12003469 and 12003182 showed the same for the choice of a key, and for a revert that changes only the key: an edit under the other key merged without a conflict. Both now repeat the group as pending values.
A concurrent edit under the chosen key conflicts too. The choice marks those values with its key, or the revert of an earlier edit would remove them (seed 12068081).

**Test.** `internal/testing/sim/testdata/key_groups`.

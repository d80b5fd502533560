# A revert reopens the resolved conflict of an added column

The model that [ranked implied defaults](added-group-column-overrides-equal-write.md) found it by comparing random scenarios. After `keep`, the
revert of an update or deletion listed the other insert's default again. The row shows the right values.

**Cause.** A resolution cannot supersede an implied version. It ended one only while its own version was in the register, and a revert writes that
value again under the insert's origin.

**Fix.** The repeated outcome of a resolution has a mark, and implies nothing. `keep` on the row's `delete` conflict writes no value to mark, so
the revert of the deletion reads that resolution's record, and skips each losing insert whose values it discarded.

**Test.** `internal/testing/sim/testdata/implied_versions` and `discarded_inserts`.

**Cost.** It is part of semantics version 3. Such a version stores 9 more bytes.

# A revert reopens the resolved conflict of an added column (partly open)

The model that [ranked implied defaults](bug-added-group-column-overrides-equal-write.md) found it by comparing random scenarios. After `keep`, the
revert of an update or deletion listed the other insert's default again. The row shows the right values.

**Cause.** A resolution cannot supersede an implied version. It ended one only while its own version was in the register, and a revert writes that
value again under the insert's origin.

**Fix.** The repeated outcome of a resolution has a mark, and implies nothing. It remains open if `keep` resolved the `delete` conflict of the row,
which writes no value to mark. That was not attempted.

**Test.** `internal/sim/testdata/implied_versions`. `test/knownbugs/testdata/revert_reopens_added_column_conflict.py` shows what remains, and is
expected to fail.

**Cost.** It is part of semantics version 3. Such a version stores 9 more bytes.

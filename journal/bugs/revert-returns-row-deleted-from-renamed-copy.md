# A revert returns a row that was deleted from a renamed and converted copy (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The operator tester, a model, found it on running nodes. The migration renamed the columns, and applied `TRIM` to one of two.

**Cause.** A copy gets its mark only if most columns are unchanged, and every other rule of `restoresOriginal` needs equal column names.

There was no time for an attempt.

**Test.** `revert_returns_row_deleted_from_renamed_copy.py`, expected to fail.

**State under format 5.** A model ran the removed script `revert_returns_row_deleted_from_renamed_copy.py` again, and the fault no longer shows. The revert is refused.

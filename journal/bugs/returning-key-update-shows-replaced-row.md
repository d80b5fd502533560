# A key update and its reversal show a replaced row (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

A model that read the manual against the code found it on running nodes. The replaced row is shown in place of its replacement, beside conflicts.

**Cause.** Both rows get one generation, and then compete by clock, as [under a key that two rows got](shared-new-key-shows-deleted-row.md).

**Considered.** A higher generation for the returning row would hide the replacement too, also where it is shown now. This was not built.

**Test.** `returning_key_update_shows_replaced_row.py`, expected to fail.

**State under format 5.** A model ran the removed script `returning_key_update_shows_replaced_row.py` again, and the fault no longer shows.

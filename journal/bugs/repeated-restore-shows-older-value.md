# After `gc`, a repeated `restore` shows an older value (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

A fuzzer that compares histories with and without `gc` found it in one of 1,800 histories, on running nodes. be1e750 has it too. The newer value stays in an `update` conflict.

**Cause.** Not traced. It resembles `late_restore_conflicts_with_replaced_update.py`: `gc` pruned the surviving edit before the deletion arrived.

There was no time for an attempt.

**Test.** `repeated_restore_shows_older_value.py`, expected to fail.

**State under format 5.** A model ran the removed script `repeated_restore_shows_older_value.py` again, and the fault no longer shows.

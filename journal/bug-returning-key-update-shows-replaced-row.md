# A key update and its reversal show a replaced row (open)

A model that read the manual against the code found it on running nodes. The replaced row is shown in place of its replacement, beside conflicts.

**Cause.** Not traced. Both rows seem to get one generation, and then compete by clock.

**Fix.** None was tried.

**Test.** `returning_key_update_shows_replaced_row.py`, expected to fail.

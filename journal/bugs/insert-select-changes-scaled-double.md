# `INSERT ... SELECT` changes some values of a `DOUBLE(30,25)` (open)

The SQL tester, a model, found it on running nodes: 192 of 3,000 values changed, and none in MySQL.

**Cause,** probably. The copy applies `roundFloat` again, which is not idempotent.

There was no time for an attempt.

**Test.** `insert_select_changes_scaled_double.py`, expected to fail.

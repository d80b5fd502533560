# With autocommit, the mode of `SET TRANSACTION` ends at the wrong statement (open)

The SQL tester, a model, found it on running nodes.

**Cause,** from reading the code. Neither a query nor `SET SESSION TRANSACTION` clears `explicit.accessMode`, and a refused write does.

There was no time for an attempt.

**Test.** `next_transaction_mode_has_wrong_lifetime.py`, expected to fail.

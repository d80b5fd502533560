# 65,529 or more parameters close the connection (open)

A reviewer, a model, found it on running nodes.

**Cause.** The protocol library computes the length of the NULL bitmap in 16 bits.

**Fix.** None yet. None was attempted.

**Test.** `test/knownbugs/testdata/prepared_parameter_count_overflows.py`, expected to fail.

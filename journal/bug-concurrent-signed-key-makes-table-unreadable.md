# Concurrent signed and unsigned key types make a table unreadable (open)

A model that corrected the upgrade found it on running nodes. Format 2 read this order of changes, and failed in the other.

**Cause.** [The signed type wins](bug-concurrent-key-widening-leaves-unwritable-row.md), and cannot hold a key from 2^63 on.

**Fix.** None yet. It needs an internal type with both ranges and the key encoding of integers.

**Test.** `test/knownbugs/testdata/concurrent_signed_key_makes_table_unreadable.py`, expected to fail.

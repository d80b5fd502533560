# Concurrent signed and unsigned key types make a table unreadable (open)

A model that corrected the upgrade found it on running nodes. Format 2 read this order of changes, and failed in the other.

**Cause.** [The signed type wins](bug-concurrent-key-widening-leaves-unwritable-row.md), and cannot hold a key from 2^63 on.

**Fix.** None yet. It needs an internal type with both ranges and the key encoding of integers. The schema cannot depend on rows, so that type would
apply after every such pair of changes, and clients would get the key as a `DECIMAL` even if no key needs it. It was not built.

**Test.** `test/knownbugs/testdata/concurrent_signed_key_makes_table_unreadable.py`, expected to fail.

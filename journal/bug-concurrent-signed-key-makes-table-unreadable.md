# Concurrent signed and unsigned key types make a table unreadable (open)

A model that corrected the upgrade found it on running nodes. Format 2 read this order of changes, and failed in the other.

**Cause.** [The signed type wins](bug-concurrent-key-widening-leaves-unwritable-row.md), and cannot hold a key from 2^63 on.

**Attempt.** A type with both ranges, the encodings of an integer and the SQL type `DECIMAL(20,0)` took about 25 lines. The script passed with it, and ranges, joins, key updates, cascades and a
rename gave correct results. It was not kept, because the schema cannot depend on rows: after every such pair of changes, even if no key needs it, clients get a `DECIMAL`, and `MODIFY ... BIGINT` is
refused. A `BIGINT` child cannot refer to a declared `DECIMAL` (error 3780), so a dump would not load either.

**Next.** Keep that type, and let `MODIFY` return it to either `BIGINT` after a scan of the keys.

**Test.** `test/knownbugs/testdata/concurrent_signed_key_makes_table_unreadable.py`, expected to fail.

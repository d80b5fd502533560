# Concurrent signed and unsigned key types made a table unreadable

A model that corrected the upgrade found it on running nodes. Format 2 read this order of changes, and failed in the other.

**Cause.** [The signed type wins](concurrent-key-widening-leaves-unwritable-row.md), and cannot hold a key from 2^63 on.

**Fix.** Such a key is treated like any other value that does not fit: queries show NULL, and a `schema` conflict holds the key. `delete` resolves it. A write that reads the key still fails with 1264,
because NULL names no row.

**Attempts.** A type with both ranges, shown as `DECIMAL(20,0)`, read every key. But the schema cannot depend on rows, so clients got a `DECIMAL` after every such pair of changes, and a dump with a
`BIGINT` child would not load. Showing NULL while queries used indexes gave a merge join an extra row, since that NULL sorts last.

**Test.** `internal/testing/sim/testdata/unfit_keys`.

**Cost.** It is part of semantics version 3. Until the conflict is resolved, queries use no index of the table, and a dump has NULL for the key. Speed was not measured.

A reviewer, a model, who did not write the change, confirmed this expectation, although the bug's first script, `concurrent_signed_key_shows_null.py`, which expected the key itself, still fails: neither
`BIGINT` holds both -1 and 2^64 - 1, the scan succeeds, and a conflict holds the key, as for any value that does not fit.

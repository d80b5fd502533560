# Five key updates showed a deleted row again

The model that [made a deletion win over a key update](key-update-shows-deleted-row.md) left this limit, and it repeated on running nodes.

**Cause.** A row was recognized under its new key by the marks of its last 4 keys.

**Fix.** A row also keeps the mark of its first key, and the record of its departure from any later key repeats that mark. So the row is recognized after
any number of updates, with at most 5 marks. Keeping the mark of every key was rejected: a row whose key is a position would grow with each update.

**Test.** `internal/testing/sim/testdata/repeated_key_updates`.

**Cost.** It is part of semantics version 3. From a row's second key update on, its old key stores 9 more bytes. Speed was not measured.

**Later.** The row is also hidden if [a later row leaves the same key](repeated-key-shift-shows-deleted-row.md).

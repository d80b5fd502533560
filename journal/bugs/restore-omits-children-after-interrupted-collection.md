# After an interrupted `gc`, `restore` omitted the children in a cycle of foreign keys

A developer, a model, [suspected it](restore-omits-children-of-kept-tombstone.md), and another reproduced it on running nodes. A table of 600,000 rows referred to itself, and a deletion cascaded from its last key to its first.
The server was killed between two steps of `gc`. A late edit then opened a `delete` conflict, and `restore` returned the parent alone, without a conflict.

**Cause.** A restore trusted that a row with the record of its deletion has its children's. In a cycle, no order of tables collects each parent first.

**Fix.** For a foreign key that [closes a cycle](later-foreign-key-refuses-restore.md), the restore is refused if a marker of that deletion has the parent's digest. One in 65,535 other parents has it too, so `gc` keeps all rows that the deletion
removed from that table if it finds such a pair.

**Cost.** After such an interruption, the row must be restored on another node or inserted again, as after a complete collection. The scan of the children builds a map of digests; it was not timed. A marker without a digest,
as for a foreign key with a generated column or to no unique key, is still trusted. That shape was not run.

**Tests.** `TestRestoreAfterInterruptedCollectionOmitsNoChild`, which stops at each step, and `TestRestoreAfterCollectionIgnoresParentWithEqualDigest`.

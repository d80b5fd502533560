# A scoped laptop's insert does not adopt a child that was loaded before it

**Found by** the scopes tester, a model, as a lead. Under `foreign_key_checks=0` a laptop inserted a visit and then its patient, under a deleted patient's key. That opened a `foreign_key` conflict, unlike on a full node.

**Cause.** A scoped node never marked a reference as written without a parent, since the parent can be outside. And an insert looks for orphans only if their table has a conflict, which it does not list for its tail.
Marking was also skipped for a parent table without tombstones, and a download has only markers.

**Fix.** It does all three if it holds the key's record, and that has only deleted rows.

**Test.** `TestInsertOfDeletedKeyAdoptsChildThatWasWrittenWithoutParent`.

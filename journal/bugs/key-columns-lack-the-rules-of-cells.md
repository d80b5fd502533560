# A primary key column was in no group, and never computed

The identity tester, a model, found it. With `drug` in the key, one node's drug got another's dose. A composite foreign key merged to a third parent, and `day = day + 7` on two nodes counted once. No conflict was open.

**Cause.** The key is one register, which groups and `IsComputed` ignored.

**Fix.** An update of such a key column writes the rest of its group or foreign key, with a mark that ranks it above concurrent edits, since the row shows its key. A key version is computed, and names the columns that are.

**Rejected.** Rewriting the group without the mark opens the conflict, but shows the mixed row if the other edit is later. Writing the key with each edit of the group would give every row of a multi-tenant schema a key version.

**Cost.** `SET id = id + 100` on two nodes conflicts in each row. A merged or reverted key beside a later edit can still show a mixed row, in a conflict.

The first version let the revert of a computed dose pass through a later key update, which had repeated that dose under its origin. The mark now hashes the key.

**Tests.** `testdata/key_groups`, `TestKeyIntentHistories`.

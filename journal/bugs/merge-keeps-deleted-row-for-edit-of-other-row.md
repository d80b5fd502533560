# A merge kept a deleted row for another row's key update

The rules tester, a model, found it on running nodes. A branch deleted Bob, gave Ann his key and deleted her, while the node changed Bob's key. The merge kept Ann and her visit.
Format 2's release deletes them, so a fix of key updates had caused it.

**Cause.** A pending removal keeps the children that the same transaction removed. The merge counted every removal at Bob's key as his, so it kept Ann's visit, which kept Ann.

**Fix.** That search ignores the operations on the rows that transactions later put at the key. If the branch has also reverted or resolved something there, all operations still count.

**Test.** `internal/testing/sim/testdata/merges_of_reused_keys`.

**Cost.** Speed was not measured. No format changed.

# A merge deleted the children of a parent that had another key

`TestWideIntentHistories` found it, and running nodes showed it too. A branch deleted a patient whom the node had given a new primary key. The patient stayed,
but the children of her `UNIQUE` code were deleted or detached, with no conflict.

**Cause.** `Plan.keepChildren` ran only for a row that stayed shown under the key which the branch had deleted.

**Fix.** It follows the row to its present key, by `Row.FindMovedKeys`.

**Test.** `internal/testing/sim/testdata/moved_parents`.

**Cost.** No format changes. Speed was not measured.

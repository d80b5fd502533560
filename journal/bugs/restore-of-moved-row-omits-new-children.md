# `restore` of a moved row omitted children

`TestWideIntentHistories` found it, and running nodes showed it too. One node changed a patient's key, and another added an allergy and deleted her. `restore`
returned her without it. If the other node had given her key to a new row, she returned without any child of a `UNIQUE` value. After `gc`, such a restore
succeeded without the children.

**Cause.** `AddMovedChildren` skipped references to the primary key, and keys that showed another row. It also trusted the tombstone of a later row to mean that
the children were retained.

**Fix.** It restores the children of every commit that removed the moved row, and gives them the new key. A child whose own key contains the old one cannot
return, and becomes a `delete` conflict.

**Test.** `internal/testing/sim/testdata/moved_parents`.

**Cost.** If another row has held the old key, `gc` does not keep the children, so a restore after it is refused on that node. Speed was not measured.

# A late `restore` attached a child that somebody had detached separately

`TestWideIntentHistories` found it, with seed 14263. A deletion set a reference to `NULL`, and so did a concurrent commit, which `gc` then pruned. With full history,
`restore` leaves such a child alone. After the collection it wrote the reference again, or proposed it in a conflict.

**Cause.** Only a commit whose record showed the previous reference counted as having detached the child.

**Fix.** A transaction that wrote `NULL` to a column outside any group has cleared it, so it counts without a record. A write of a group, such as a composite
foreign key, can repeat a `NULL`; there the child is still attached.

**Test.** `internal/testing/sim/testdata/late_restores`, and `TestWideIntentRegressions`. Speed was not measured.

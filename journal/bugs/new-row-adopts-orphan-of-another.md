# A new row adopted the orphan of another

The identity and scopes testers, both models, found it. Bob was renumbered or deleted while a laptop prescribed for him. When Cy then got Bob's key, the prescription's
`foreign_key` conflict closed and it was Cy's, also in another clinic's scope. On a scoped node any unrelated conflict of the child table was enough to adopt the child of an outside patient.

**Cause.** `adoptSeenChildren` took each write of a value without a holder for the repair of its orphans.

**Fix.** A new holder adopts only a child that can mean no earlier row: one without a mark, if no row was inserted under that key, and one that was written without a parent. A table that was
dropped and created again adopts only under `foreign_key_checks=0`, as in a dump. A scoped node cannot tell whether a key was used, and adopts no orphan.

**Rejected.** With "a value that no row has had" alone, emptying the tables and loading the children before their parents opens a conflict for each child. So a reference that is written without a parent,
to a key that has a tombstone, now has a mark that says so.

The first version also left the children of a reloaded parent in conflicts, after `TRUNCATE` and `INSERT` under `foreign_key_checks=0`; the core tester, a model, found that. Without checks, an insert now adopts the children
that the deletion of their parent had seen.

**Cost.** Without checks, a child's insert
reads its parent if that table has tombstones. After `gc` has removed them all, such a child gets no mark and stays a conflict.

**While history is pending,** or after `gc`, the log cannot tell whether the deletion had seen a child, which stayed in a conflict; the console tester, a model, found that. Comparing the clocks would give the new row a late child with an
earlier clock. So each node's last deletion from a parent table without foreign key checks stores its version vector in a setting, of about 30 bytes a node (`TestReloadKeepsTheChildrenThatAPrunedDeletionHadSeen`). The children of its earlier
such deletions still need the log.

The open seeds 3592 of `TestRandomHistories`, 150006293 of the intent survey and 385 of the scoped comparison now pass. An adoption changed each history; their failures were not traced.

**Tests.** `TestNewRowDoesNotAdoptTheOrphanOfAnother`, `TestNewRowAdoptsAChildThatWasWrittenWithoutAParent`, `TestNewRowOfARecreatedTableAdoptsNoLateChild`.

# Undo records beside old cells

This is a design. Nothing of it is built.

**Problem.** Under `latest` and `max`, a revert writes a copy of the prior value, and marks reconstruct its order. The six scripts of `open/policy_reverts` show where that fails.
The replacement is that a revert adds a permanent record `Undo(target, the versions that target replaced)`, and that an item is active unless an active `Undo` names it. An earlier
model of cells without old data matched its oracle in 9,000 histories, and passed those scripts. An undo count in its place lost a concurrent revert.

Real cells have old writes and copies, and an offline laptop can deliver more after the upgrade. The first proposal read an old copy as the write of its origin, and let an old write under `max` hide each older
carried value. [The model](../experiments/undo-records/model.py) tests that on one cell and three nodes, which upgrade at random steps. These are histories of 6,000 with a silently wrong value:

| Rules for old items | `latest` | `max` |
|---|---|---|
| The first proposal | 331 | 748 |
| A copy also counts as the `Undo` of the write that its marks name. A new update leaves it, and a new `Undo` carries it. | 18 | 449 |
| And a copy has the marks of the copies that it repeats | 0 | 429 |
| And a greater carried value is a conflict if an old item can have superseded it | 0 | 0, and 1,385 with a conflict |

The first proposal fails because an old revert leaves no record: a later `Undo` carries the reverted write, and shows it again. Under `max` it also hides a greater concurrent write.

**Design.**

1. A cell without an `Undo` is read by the old rules, so the upgrade changes nothing.
2. In any other cell, an old copy is the write of its origin and the `Undo` of each write that it names as undone. New updates do not supersede such copies.
3. A new write under `max` records the items that it saw, old copies included. Without those, the model still showed a wrong value in 52 of 3,000 histories.
4. Under `max`, an old carried value that exceeds the shown one is a conflict if a later old item exists, or the shown write has seen one.
5. The third row of the table does not hold for real data: a copy keeps only 8 marks, as hashes, and those of formats 1 to 4 have none. So a revert that would carry a copy without marks, or with all 8,
   writes a pending value and opens a conflict, as under the default policy. So does the revert of an old revert or merge.

**Not modelled.** Rule 5; deletions and branches beside old items; collisions, cloned disks and the erasure of carried values. The model's old revert is idealized: it always leaves a copy that names its
target, even if that is another revert. Its histories are dense, so the counts compare rules and predict no rate. Values that one `Undo` carries together are concurrent, which would remove some of the conflicts under `max`.
Under `latest`, an `Undo` must carry a write's [recorded wall time](wrong-clocks.md) too.

# A second foreign key on a column opened a conflict

The simulator found it (seed 13000337), and its check was at first widened to allow it. A second reader, a model, rejected that: on one node, `ADD FOREIGN KEY` listed a child whose two parents both existed, which format 4 had not done.

**Cause.** The addition counted as a [move](moved-foreign-key-gives-child-another-parent.md). If the first parent had taken a used key since the creation of the second's table, that table could hold an unrecognized copy of the earlier row.

**Fix.** While both foreign keys are live, only a recognized copy decides. The commit that drops the first foreign key or its parent table, or adds the second again after that, completes the move and lists the other children.
So a migration ends with the same conflicts in either order. The simulator's allowance is gone.

**Considered, and not built.** Exempting an older second table would never list the child after a client's copy into it. Exempting a second parent that is older than each earlier holder of the key needs history that `gc` removes, and misses most cases.

**Cost.** Such a drop scans the child table. Until then, the child of an unrecognized copy has its right parent only by the first foreign key. A child that was listed at the addition, and kept, is listed again.

**Open.** If one node adds the second foreign key while another drops the first, neither commit sees a move (`concurrent_drop_of_first_foreign_key_keeps_other_parent.py`). The adding node has the history of the fixed
script, so it cannot decide. The rule before this fix listed that child.

**Tests.** `TestSecondForeignKeyBecomesAMoveAtTheDropOfTheFirst`, that seed of `TestReferenceRegressions`, and `second_foreign_key_opens_conflict.py`.

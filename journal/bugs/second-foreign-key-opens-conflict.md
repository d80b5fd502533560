# A second foreign key on a column opens a conflict (open)

The simulator found it (seed 13000337), and a second reader, a model, showed that it is needless: on one node, `ADD FOREIGN KEY` lists a child whose two parents both exist, which format 4 did not.

**Cause.** The addition counts as a [move](moved-foreign-key-gives-child-another-parent.md). If the first parent has taken a used key since the creation of the second's table, that table can hold an unrecognized copy of the earlier row.

**Failed attempt.** While both foreign keys were live, only a recognized copy decided, and the commit that dropped the first listed the other children. If one node added the second while another dropped the first, neither commit saw a move,
and the new patient's visit joined the earlier patient without a conflict. The adding node has the same kind of history in both cases, so it cannot decide. A silent wrong parent is worse than a needless conflict, so that change is undone,
and the simulator's allowance `isChildOfReusedKey` is back.

**Considered, and not built.** Exempting an older second table would never list the child after a client's copy into it. Exempting a second parent that is older than each earlier holder of the key needs history that `gc` removes, and misses most cases.
Deciding when the two commits meet needs a new merge rule, for which there was no time.

**Tests.** `second_foreign_key_opens_conflict.py` is expected to fail. `concurrent_drop_of_first_foreign_key_keeps_other_parent.py` is the counterexample, and passes.

# Another node's dump omitted a declared AUTO_INCREMENT

The grants tester, a model, found it. On another node than the founder, `SHOW CREATE TABLE` omitted the `AUTO_INCREMENT = 1000` of an empty table.

**Cause.** The number only advanced the founder's local cursor, and was in no commit.

**Fix.** If it exceeds the counter that other nodes would show, the statement's commit has the setting `next-key/TABLE`. It is no part of the schema, so equal creations with different counters stay one table.

**Cost.** New stored data in format 5. Such an `ALTER TABLE` alone now makes a commit without rows, whose revert changes nothing.

**Open.** The merge of a branch does not deliver the setting (`open/sql_results/dump_of_other_node_omits_counter_of_branch.py`); there was no time for that. A scope's download has only listed settings, and this is not among them.

**Test.** `TestPeerShowsDeclaredCounter`, and `fixed/dump_of_other_node_omits_declared_counter.py`.

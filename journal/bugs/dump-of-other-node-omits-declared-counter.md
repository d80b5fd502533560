# Another node's dump omits a declared AUTO_INCREMENT

The grants tester, a model, found it. It is open. On another node than the founder, `SHOW CREATE TABLE` omits the `AUTO_INCREMENT = 1000` of an empty table.

**Cause.** `findCounter` reads only the rows and the local cursor.

**Fix.** None was tried, for lack of time.

**Test.** `open/sql_results/dump_of_other_node_omits_declared_counter.py`, expected to fail.

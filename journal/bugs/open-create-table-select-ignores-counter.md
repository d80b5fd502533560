# `CREATE TABLE ... SELECT` ignores a declared `AUTO_INCREMENT`

**Found by** the tester of policies, a model. With `AUTO_INCREMENT = 70`, the selected rows are numbered from 1. MariaDB starts at 70, as does a separate `INSERT ... SELECT` here.

**Open.** There was no time to trace the cause or to try a fix.

**Test.** `open/sql_results/create_table_select_ignores_declared_counter.py`.

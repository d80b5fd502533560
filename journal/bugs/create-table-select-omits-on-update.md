# `CREATE TABLE ... SELECT` omits `ON UPDATE` (open)

Found by the SQL tester, a model. A copy's modification time stops, unless the query is `SELECT *`. Comments are omitted too.

**Cause.** The library copies only the type, nullability and default.

**Not tried.** Copying more would give one migration two definitions, on a laptop of format 2 and on an upgraded server.

**Test.** `create_table_select_omits_on_update.py`, expected to fail.

# mariadb-dump --skip-opt failed

The clients tester, a model, noted it. The client sets the modes `NO_KEY_OPTIONS`, `NO_TABLE_OPTIONS` and `NO_FIELD_OPTIONS`, which MySQL 8 and go-mysql-server lack.

**Fix.** `sql_mode` accepts them. `SHOW CREATE TABLE` stays complete, so such a dump loses no collation or counter. `--compatible=ansi` prints an error about tablespaces,
because `ANSI` includes `ONLY_FULL_GROUP_BY`; it exits with 0, and its dump loads.

**Test.** `TestDumpWithoutCreateOptionsLoads`.

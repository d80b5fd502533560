# A dump omits a procedure written under `ANSI_QUOTES`

The syntax tester, a model, found it on running nodes. `mariadb-dump --routines` exits with status 0. Format 2 has it too.

**Cause.** `information_schema.routines` parses each procedure under the reader's `sql_mode`, and skips it after an error.

**Fix.** The table reads each procedure under its own `sql_mode` and in its own database. It also skips the check of `CREATE ROUTINE`: a session without that
privilege, or without a current database, had listed none, so the dump of a read-only account had no procedures.

**Test.** `TestProcedureIsListedWhateverTheSessionSettings`, `TestDumpOfAllDatabasesLoads`.

**Cost.** Not measured.

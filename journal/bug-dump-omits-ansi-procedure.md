# A dump omits a procedure written under `ANSI_QUOTES` (open)

The syntax tester, a model, found it on running nodes. `mariadb-dump --routines` exits with status 0. Format 2 has it too.

**Cause.** `information_schema.routines` parses each procedure under the reader's `sql_mode`, and skips it after an error.

**Fix.** None was attempted.

**Test.** `test/knownbugs/testdata/dump_omits_ansi_procedure.py`, expected to fail.

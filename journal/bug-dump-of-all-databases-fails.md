# `mariadb-dump --all-databases` fails (open)

The clients tester, a model, found it on running nodes. The dump stops with exit status 2.

**Cause.** The tables of the database `mysql` cannot be dumped.

**Fix.** None yet. None was attempted.

**Test.** `test/knownbugs/testdata/dump_of_all_databases_fails.py`, expected to fail.

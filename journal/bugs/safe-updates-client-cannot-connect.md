# `mariadb --safe-updates` could not connect

The syntax tester, a model, found it on running nodes. The client's `SET` failed with 1235.

**Cause.** The new list of variables lacked `max_join_size`.

**Fix.** It is accepted, like `sql_big_selects`. Neither changes a result.

**Test.** `TestSafeUpdatesClientCanSetItsVariables`.

**Cost.** Not measured.

# The upgrade voided a generated column with MariaDB's JSON path

The syntax tester, a model, found it on running nodes. `$.doses[-1]` became NULL, and every `INSERT` failed with 3143.

**Cause.** The new path parser accepted only MySQL's forms.

**Fix.** It also accepts a negative index, and an unquoted name with spaces.

**Test.** The table of paths in `internal/sql/engine/json_paths_test.go`.

**Cost.** Not measured.

A reviewer, a model, who did not write the change, confirmed that `$[-1]` is no longer among the invalid paths, because MariaDB returns the last
element for it, and the test asserts a value for a negative index.

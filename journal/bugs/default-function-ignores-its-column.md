# `SET a = DEFAULT(b)` stored the default of `a`

The syntax tester, a model, found it on running nodes. Format 2 has it too.

**Cause.** The library ignores the argument.

**Fix.** `DEFAULT()` of another column is refused with 1235, in an assignment and in `VALUES`.

**Test.** The list of refused statements in `internal/sql/engine/syntax_test.go`.

**Cost.** Not measured.

# A comment in a view makes a dump unloadable (open)

The syntax tester, a model, found it on running nodes. The `mariadb` client fails with 1064. Format 2 has it too.

**Cause.** The view keeps its comment, and the dump nests it in `/*!50001 ... */`.

**Fix.** None was attempted.

**Test.** `test/knownbugs/testdata/dump_of_view_with_inner_comment_is_unloadable.py`, expected to fail.

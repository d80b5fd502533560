# `diff` shows a suppressed row (open)

A model that corrected sync found it with the fuzzer that compares `diff` with recorded tables. When one node deletes a row and another changes its key, the row under the new key is suppressed and in no table, but `diff` reports it as inserted. The tables and the conflict are right.

`Timeline.Rewind` resets `Row.IsSuppressed`, and past suppression is not stored, since it depends on the row at the old key.

No fix was tried, for lack of time. One would rewind each row that suppresses another now or has changed since the start, call `FindSuppressedKeys` on both sides, and add the keys whose result differs.

`test/knownbugs/testdata/diff_shows_suppressed_row.py` shows it, and is expected to fail.

# `diff` showed a suppressed row

A model that corrected sync found it with the fuzzer that compares `diff` with recorded tables. When one node deleted a row and another changed its
key, the row under the new key was suppressed and in no table, but `diff` reported it as inserted.

**Cause.** `Timeline.Rewind` resets `Row.IsSuppressed`, and past suppression is not stored, since it depends on the row at the old key.

**Fix.** `diff` rewinds the rows that can suppress another, finds the suppressed rows on both sides of the span, and adds those for which only that
differs. It does the same for the stale copies of a migration.

**Test.** `internal/testing/sim/testdata/suppressed_diffs`.

**Cost.** A diff that includes a row with an updated key, or a table that a migration copied, scans the deleted rows of that table or of its source.
Speed was not measured.

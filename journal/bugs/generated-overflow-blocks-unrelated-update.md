# An overflowing generated value blocked every update of its row

The merge tester, a model, found it on running nodes. Concurrent edits overflowed a generated column. Any `UPDATE` or upsert of the row then failed
with 1264.

**Cause.** go-mysql-server computed and converted every generated column for each updated row.

**Fix.** Neither statement lets it do so. The editor computes the columns, and refuses only a write that makes one fail.

**Test.** `internal/testing/sim/testdata/concurrent_definitions`.

**Cost.** Not measured.

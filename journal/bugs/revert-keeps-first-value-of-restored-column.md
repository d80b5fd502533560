# The revert of an update did nothing in a restored column

The intent oracle found it (`-survey keys`, seeds 12066500 and 12077972). A row was inserted while a column was dropped. After the drop's revert, an update set that column, and its revert changed nothing and opened no conflict.

**Cause.** The update had superseded no version. The revert put back the fill value only for a column that `ALTER TABLE` had added.

**Fix.** It does so for any column, also for a branch's merge.

**Test.** `internal/testing/sim/testdata/repeated_drops`.

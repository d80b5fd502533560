# A restored branch moved a row a second time

A model that corrected restored branches found it on running nodes. A branch inserted a row, was backed up, changed the row's key and was merged.
The restored copy gave the row another key, and the row showed under both, with no conflict. Its deletion of the row was lost likewise.

**Cause.** A merge delivers net work, so the old key had no tombstone to conflict with.

**Fix.** The second merge writes the tombstone that the first one omitted, and then follows the usual rules. It finds the row's new key by the
marks of a key update. Writing such tombstones in every merge was rejected: they would delete an offline node's row with that key.

**Test.** `TestRestoredBranchRemovesARowThatALaterMergeOmitted` in `internal/history/branch`.

**Cost.** Such a merge scans the table once. Not measured.

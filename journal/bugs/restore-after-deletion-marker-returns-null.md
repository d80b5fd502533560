# A late laptop restored NULL

Found by the faults tester, a model. A laptop had edited a column of a row whose deletion it received as a marker. After `keep`, `restore`
showed NULL in that column.

**Cause.** The local tombstone held only the versions that the join superseded. The laptop's own edit had superseded the one of that column,
and the record still counted as complete.

**Fix.** The restore undoes the laptop's edits, newest first, until the versions match the marker's checksum; see [the outdated
values](restore-after-deletion-marker-returns-stale-value.md). Without a match it is refused.

**Test.** `internal/testing/sim/testdata/restores`, first scenario.

**Cost.** Not measured.

# The change feed skipped changes, with status 200

The values tester, a model, compared copies that follow the feed with the node's tables, and found three ways to a stale copy.

| Steps | Cause | Fix |
|---|---|---|
| The first download of a scoped laptop that saves changes has over 64 MiB of them. The copy had 6,590 of 9,000 rows. | The discard looked at the stored state, which had no saved changes, although the batch already held the partial ones. | That path deletes the range unconditionally, so the cursor expires. |
| Copy the tables and then take the cursor, under `READ COMMITTED`. | The cursor was of a later snapshot than the copy. | The call fails there with 1235, and names the remedy. |
| Poll between a `REVOKE` and a `GRANT`. | Each page selected by the present privileges, and the cursor passed the rest. | A cursor that has passed an unreadable table's changes carries a digest of the account's `SELECT` grants, and expires when that differs. |

**Rejected.** Under `READ COMMITTED`, the cursor of the transaction's first snapshot would converge, but only for a consumer that tolerates inserts of rows which it has.
Binding every cursor to the readable tables would expire it at each `CREATE TABLE`, and would tie a cursor to the account that took it.

**Cost.** A program that took its cursor first under `READ COMMITTED` must change its level. An account with partial access must copy again after its `SELECT` grants change, unless it names its `tables`.

**Tests.** `TestChangeCursorNeedsOneSnapshot`, `TestChangeFeedExpiresOnlyIfItHasPassedChangesThatBecomeReadable`, and the script `scoped_feed_omits_part_of_large_download.py`.

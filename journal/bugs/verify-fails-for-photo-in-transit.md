# `verify` failed on a server for a photo that a laptop had yet to upload

**Found by** the author of [the fix that caused it](verify-omits-damaged-lazy-value.md), a model. A daily `verify` would fail whenever a laptop had left in the middle of an upload.

**Cause.** An absent file was the only evidence, and a deleted file looks like one that never arrived.

**Fix.** A server records each value that it has held, in its store and not beside the files, so the record outlives the whole directory. Only a missing value with a record is a problem; the others are counted.
Each start and `verify` add the records that a crash has dropped, and remove those of collected values. A store of format 4 has no records, so its first scan takes its files, and the values that it wrote, for held.
It first took all that it references, and the upgrade tester, a model, found that `verify` then failed for a photo in transit (`verify_reports_pending_photo_as_lost_after_upgrade.py`).

**Rejected.** A record for each awaited value: a new server or a converted laptop has none, and would report all its values as lost.

**Cost.** One local key for each value on a server, without an fsync. A photo whose only disk was destroyed stays "yet to arrive", and so does a fetched one that was deleted under format 4.

**Test.** `TestVerifyTellsALostValueFromOneThatHasYetToArrive`.

# A listing on a full disk was forgotten

Found by the full-disk tester, a model. A dose that arrived after such a listing was discarded by a bulk resolution.

**Cause.** `saveListings` ignored `disk.ErrFull`, so that reads work, and kept nothing.

**Fix.** The records stay in memory until the account's next listing saves them. They are still lost if the node restarts before that.

**Test.** `test/knownbugs/testdata/fixed/listing_on_full_disk_is_forgotten.py`.

# A test of shared downloads depended on a 10 s timer

`TestDownloadIsSharedWithSlightlyOlderCursorOfEarlierProcess` counted 4,902 records instead of 4,901 in one CI run on a loaded machine, where it took 18 s.

**Cause.** A shared view expires 10 s after its last frame. The second laptop then gets a newer view, which is correct, but has the row that the test inserts to tell the two apart.

**Fix.** In that package's tests the view lasts a day. The assertions are unchanged, and the product behaves as before.

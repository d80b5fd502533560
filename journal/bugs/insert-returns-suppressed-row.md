# An unrelated insert showed a deleted row again

The history tester, a model, found it on running nodes, in an unreleased fix. A row moved from key 1 to 2 to 3 and was deleted concurrently.
Inserting key 2 showed row 3.

**Cause.** A move was followed only while the key in between was deleted and had held no other row.

**Fix.** The presence has marks of the last 4 keys, so the row is recognized whatever the keys in between hold.

**Test.** `internal/testing/sim/testdata/suppression_limits`.

**Cost.** Each earlier key adds one mark to a key update.

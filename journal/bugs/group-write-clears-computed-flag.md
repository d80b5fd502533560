# A group write hid a lost decrement

The core tester, a model, found it on running nodes. Two nodes decremented a column, and then updated another column of its group. The decrements
counted once, with no conflict.

**Cause.** The second update wrote the unchanged column again as a constant.

**Fix.** It keeps the computed flag and the origin of the value, as a key update does.

**Test.** `internal/testing/sim/testdata/repeated_writes`.

**Cost.** Such a write stores the origin. Not measured.

# The upgrade made a table with an unsigned key unreadable

The tester of the repair and upgrade fixes, a model, found it on running nodes.
Under format 2, two nodes widened a key to `BIGINT UNSIGNED` and to `BIGINT`, and a row got a key above 2^63. After the upgrade every scan failed with
1264. No release had the bug.

**Cause.** The new rule that the signed type wins was applied to old schema changes too.

**Fix.** A retype of an integer key records `PrefersSignedKey`. Without it the first type stands, as it did when the rows were written.

Still open: a key that fits only the losing type fails the reads that reach it. Under the new rule that is a key from 2^63 on, and under the old rule it can
be a negative one. A fix needs a type with both ranges and the keys of an integer; it was not attempted.

**Test.** `TestConcurrentKeyRetypesOfFormat2KeepTheFirstType` in `internal/model/schema`.

**Cost.** One optional field in a schema change, as part of semantics version 3.

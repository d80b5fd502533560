# The upgrade turned JSON documents into NULL

The tester of the repair and upgrade fixes, a model, found it on running nodes.
Under format 2, a `TEXT` column with the number 0.10000000000000001 became `JSON`. After the upgrade the cell read NULL. No release had the bug.

**Cause.** The check that refuses a retype which rounds a number also ran on each read of a value whose retype was accepted earlier.

**Fix.** Such a value still does not fit, so a local retype fails and a conflict holds its digits. But its cell shows the rounded document, as before the upgrade.

**Test.** `internal/testing/sim/testdata/retypes`, with a write that is concurrent with the retype.

**Cost.** The upgrade opens a `schema` conflict for each such cell. Speed was not measured.

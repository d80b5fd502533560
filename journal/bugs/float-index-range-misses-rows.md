# A range on the index of a FLOAT misses rows

The clients tester, a model, found it on running nodes. `dose < 0.7` holds for a stored 0.7, which is 0.699999988, but missed that row with an index.

**Cause.** The bound was rounded to single precision, while the comparison uses double precision.

**Fix.** Bounds have double precision. A key range includes the rounded bound, and an equality with a value that no `FLOAT` holds is empty.

**Test.** `TestFloatIndexMatchesTableScan`.

**Cost.** A range can read the rows of one more value at each end.

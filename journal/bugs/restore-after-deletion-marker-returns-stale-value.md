# A late laptop restored outdated values

Found by the faults tester, a model. A server changed an allergy, deleted the patient and collected the tombstone. `restore` on a returning
laptop brought back the laptop's older allergy on every node, with no conflict.

**Cause.** The join recorded whatever versions the laptop had as the ones that the deletion removed.

**Fix.** Collection puts a checksum of the removed versions' IDs where the marker's clock was. The join marks its record as local, and a
restore uses it only if it matches. If one of several deletions is unknown, the others' values are not used either. A refused laptop reads
its older values with `history` and inserts the row again.

**Rejected.** Refusing every restore from a marker would end the one case in which a laptop has the only copy. A conflict on each restored
cell cannot hold the value that is gone. A checksum that fits 16 bytes has only 7 bits in a long epoch.

**Test.** `internal/testing/sim/testdata/restores`, first scenario.

**Cost.** A marker of a row that was ever updated takes 3 more bytes, on disk and in a state sync. A wrong match has a probability of 2^-28
for each of the laptop's edits of the row. Markers that an earlier version collected have no checksum, so `restore` from them is refused.

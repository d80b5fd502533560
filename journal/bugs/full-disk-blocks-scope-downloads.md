# A server below its reserve sent nothing to scoped laptops

**Found by** the durability tester, a model.

**Symptom.** Their syncs failed with the full disk of the server, while full laptops got their rows.

**Cause.** The scope index and the file of a download needed the room of a commit.

**Fix.** Both may use half of the reserve.

**Test.** `TestServerBelowItsReserveSendsDownloads`.

**Cost.** A download that does not fit in that half is still refused.

# A server never fetched a photo that only its branch showed

**Found by** the `record` tester, a model. A row reached a server without its photo. The server branched, overwrote the photo and collected. It then told the writer that it needed no value, and the branch could not read it.

**Cause.** A server's scan for missing values read only the node's store. A damaged file that only a branch showed was not fetched again either.

**Fix.** The scan also reads the branches, for the values that they have from the node.

**Cost.** A server with a lazy column opens and scans its branches at its start, and at each later scan.

**Test.** `server_branch_loses_photo_that_arrives_late.py`. A test that deleted the file of such a value passed without the fix too, for a reason that was not traced, and was removed.

# `verify` passed with a damaged photo

**Found by** a tester, a model, who changed four bytes of a confirmed photo on the only server. `verify` printed "0 problems", renamed the file, and wrote only to the node's log.

**First attempt.** It printed the damaged and missing values, and still succeeded, because `repair` cannot help and a peer usually has a copy. A scheduled `verify` thus never noticed the loss of the only copy.

**Fix.** Each damaged file is a problem, and on a server so is each missing value that a table or conflict shows. The error names a sync as the remedy.

**Cost.** `verify` then also failed for a photo that a laptop had yet to upload, which [a later fix](verify-fails-for-photo-in-transit.md) ends.

**Test.** `TestVerifyReportsDamagedAndMissingValues`.

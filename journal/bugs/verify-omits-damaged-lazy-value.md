# `verify` said nothing of a damaged photo

A tester changed four bytes of a confirmed photo on the only server. `verify` printed "0 problems", renamed the file, and wrote only to the node's log.

**Fix.** It prints the damaged values, and on a server those that are still missing. It still succeeds, because `repair` cannot help and a peer usually has a copy.

**Test.** `TestVerifyReportsDamagedAndMissingValues`.

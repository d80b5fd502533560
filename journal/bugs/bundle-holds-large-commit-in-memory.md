# A bundle or state sync held several copies of a large commit

The [fix for links](large-commit-copied-for-each-link.md), by a model, left it. Measuring every path with one commit of 500 MB that does not compress, nearly the largest, showed that receivers and `verify` did too.

**Cause.** A writer joined the stored parts and copied the result into a record or frame. A receiver grew its buffer step by step, staged another copy, or decoded the commit whole only to check its hash.

**Fix.** A bundle's record and a snapshot's frame are written from the stored parts, so no format changed. A receiver allocates the announced length once a sixteenth has arrived. A join, a backfill, `verify` and
the rebuilding of a log decode such a commit in parts.

| Peak, MB | Before, one commit | After, three commits |
|---|---|---|
| `bundle write`; with a snapshot | 1,575; 1,854 | 216; 824 |
| `bundle apply`; with a snapshot | 982; 1,757 | 834; 1,312 |
| Receiving over a link; `join` | 1,592; 1,708 | 1,504; 1,504 |
| `verify` | 1,848 | 1,301 |

**Test.** `TestStateSyncHoldsAtMostOneCopyOfALargeCommit` and `TestBundleAndLinkHoldAtMostOneCopyOfALargeCommit` count the allocations of that size.

**Cost.** A writer reads the commit twice; the time was not measured. A receiver still holds one whole commit, and on each link the next one.

# Review lists and previews

## The review list is derived

The list came from the revert's plan, so it existed only in the response. It was also empty for a patient merge that had not
edited the survivor, since only changed rows counted as parents.

| Option | Result |
|---|---|
| Store the rows with the revert | Misses the rows that a laptop brings later. |
| Maintain the list in merge jobs | Adds work to every sync, for a list that is rarely read. |
| Derive it from the revert's operations and the current rows | Chosen. It works on every node and for reverts of format 1, while the revert is retained. |

Clocks cannot say what an author had seen: an offline laptop writes after the revert without knowing of it. One pass over the
log's headers finds the descendants of the target and of the revert. The revert's setting holds the target's clock, which bounds
the list once the target is pruned.

## What a preview's token covers

| Option | Result |
|---|---|
| The node's commit set | Always stale on a server that takes 300 edits a second. |
| The commit's whole body | Any edit of one of 100,000 reverted cells changes a priority, though it deletes and closes nothing. |
| Rows deleted and restored, values written, schema changes and conflicts closed | Chosen. |

The store passes the validated effect to a callback before it installs the commit. So the dry run and the guarded request run
the same code, for reverts, merges and resolutions alike.

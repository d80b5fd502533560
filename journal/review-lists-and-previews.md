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

## Marking a row as reviewed

A row whose parent was right stayed listed for good, so two clerks could not share a list.

| Option | Result |
|---|---|
| Remember it in the browser, or on the node | Another clerk, or another clinic, checks the row again. |
| Write the reference again, with the same value | The list's own rule would drop the row. But a reference in a primary key or a column group is traced to its first author, and the write would compete with an offline move. |
| A replicated setting for each entry | Chosen. It writes no row, so no merge rule changes. Each mark stays stored, as a revert's does. |

The key holds a digest of the row and of the commit that wrote the reference, so a later write lists the row again. So does a repair that gives that commit
or the revert a new ID: both errors ask for a second look, and neither hides a row. A mark counts while its commit is not reverted, which needed no change to
reverts or to the merge of a branch that reverts it. Scoped nodes receive no such setting, and refuse to mark.

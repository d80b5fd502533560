# `repair` replaced a branch's node-local rows by the node's

**Found by** the author of the root-cause analysis, a model, in the code. On running nodes, the report named no such table.

**Cause.** A damaged branch is rebuilt by a refresh, which copies the node's local rows, and the salvage of local rows skipped branches.

**Fix.** The branch's readable local rows replace the node's in the rebuilt store, and the refreshes that a repair causes copy them. The report names each table, and a missing definition needs a peer or `--offline`, as on the node.

**Tests.** `TestCopyLocalTablesReplacesAllRows`, and `repair_discards_local_rows_of_branch.py`.

# Later changes emptied a review list

The identity, migrations and siblings testers, all models, found it. The review list of a reverted patient merge was empty after a key update of the survivor, a second merge, or a copy of the visits.

**Cause.** The list named parents by their values at the revert, took them only from the revert's effective writes, and took a cascade or a copy for a new choice of parent.

**Fix.** The affected parents include those to which the target moved rows, and are also named by identity. A reference is traced back through cascades, a migration's renumbering and the merge of its parent, to the commit that
chose it. The drop of a copied table or column lists its unreviewed rows as `schema` conflicts.

**Cost.** The list reads the reverted commits, and the history of each listed row. If an affected parent has lost its value, or the foreign key has moved, it scans the child tables.
A drop without a copy, as in a dump, removes the rows from the list as their deletion would.

**Test.** `TestReviewListOutlastsLaterChanges`.

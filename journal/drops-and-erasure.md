# What a drop may hide

| Problem | Rejected | Chosen |
|---|---|---|
| A stale node repeats a copy migration, and a deleted row returns in the copy. The union of the two drops covered the deletion. | Keeping the union for tables that both nodes created, which spares staging tables their conflicts. Two chained migrations then hide the same loss. | Intersect what the drops had seen. The copy still shows the row, and a conflict on the dropped table names it. |
| A drop closes open conflicts, with their hidden values. | Refusing the drop. That would block reloading a dump, and merges and reverts drop tables too. | They become `schema` conflicts, until a resolution rewrites the row. |
| An erasure, or `keep`, is concurrent with undoing the drop. | A conflict for each row. There would be one for every row of the table, and none fits an erased column. | One conflict in the catalog. A restore lists the confirmations that its author had seen. Collection keeps the erasure meanwhile. |

Resolutions are kept apart from the intersection, in `Drop.Accepted`. Otherwise a late, stale drop would put every erased row
in a conflict. Confirmations are new kinds of change, because a restore of format 1 lists none and would contradict every earlier
acceptance.

The first version had a fault that the simulator found in 2 of 1,200 histories. A dropped table's conflicts now depend on its
columns, but `NeedsRebuild` skipped dropped tables, so a concurrent column change left the list dependent on arrival order.
The next 800 histories found the same for the type of a dropped column, twice.

On a branch, erasure and accepting a drop were left out of the merge without a message. Delivering them was rejected: an acceptance
covers every write of its commit, and a merge is one commit, so it would also hide the branch's other writes to the dropped table.
Both are refused on a branch.

Hiding the deleted row in the copy is not built. No operation records which row it was copied from. Writing deletion markers into the
copy needs the deleted rows' values for the new key, and collection has removed those.

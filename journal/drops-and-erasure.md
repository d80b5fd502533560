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

## A deleted row in a stale node's copy

Whoever runs `CREATE TABLE t2; INSERT INTO t2 SELECT ... FROM t; DROP TABLE t` as a migration expects a row that another node deleted
from `t` to be absent from `t2`. It is shown, and a conflict on `t` names it. No rule that hides it is sound:

| Rule | Counterexample |
|---|---|
| Record each copy's source row, and hide the copy if the source has a concurrent deletion | A laptop archives `t` with those same three statements, while a clinic purges old rows from `t`. The commits equal the migration's, and the archive loses the rows that it was made to keep. |
| If two nodes created `t2`, hide a row that only one copied although both had seen it | Two clinics each copy their own patients with a `WHERE`. Every row is hidden. It also misses the case in which only the stale node migrates. |
| Let the migration write a deletion marker in `t2` for each deleted row of `t` | The new key needs the deleted row's values, which collection has removed, so the result would depend on collection. An `AUTO_INCREMENT` key cannot be derived at all. |

The copy is an acknowledged insert of a new row, and `t`'s row stays deleted, so promise 4 holds. The one statement that does declare `t2`
to be `t`, a rename onto the old name, is refused for this reason.

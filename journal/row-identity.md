# Row identity, computed values and resolutions

## Problem

Nodes converged, and agreed on wrong answers. An edit landed on another patient after `DELETE` and `INSERT`, `REPLACE` or a
key shift. Two decrements counted once. Opposite resolutions deleted both duplicates. An operation could not say which row a
value belonged to, how it was made, or who first wrote it.

The constraints: commits of format 1 keep their hashes, and the common write and row gain no byte.

## One optional annotation

A priority has three values in two bits. The fourth announces an annotation, so a write without one keeps its bytes, and one
decoder reads both formats. A computed write costs one byte, and a write to a reused key two. In memory every version grew by
32 bytes; that cost was not measured apart from the other changes to the fold.

## Which row a value belongs to

| Option | Result |
|---|---|
| A replacement writes every column | The old row's edit becomes a conflict, but is shown on the new patient if its clock is later, and is lost if the values are equal. |
| A fourth priority for replacements | Fails at the second reuse of a key. |
| A random row ID in every version | Costs every row bytes, and the shown version is no longer the first of its register. |
| **A generation: the count of earlier rows with the key** | Zero, and so free, for almost all rows. It ranks before the priority. |

A generation only grows, so a revert that brings a row back gives it a new one. The first attempt left the restored values in
their old generation, and the row showed NULL in every column.

A primary key update is recorded in the presence value of the old key, and later presence versions repeat it. Recording it only
in the deletion would lose the conflict as soon as both sides reused the key.

## Children of a reused key

A visit that was inserted concurrently still went to the key's new patient. Affirming the parent from every child insert would
double the operations of the main workload. Instead a reference records the generation of the parent that its author saw, and
the foreign key check compares it with a number in the parent's presence. Index entries carry the number, so the check reads no
more rows than before, and a per-table count lets a commit skip the parent lookup.

Comparing with the parent's generation itself was rejected. Supplying a missing parent, or `REPLACE` without foreign key checks,
would have had to rewrite every child. So a new row whose author saw children and left them has the number zero.
[Row identities](parent-identity.md) later replaced these numbers.

## Computed values

Whether a write is computed is decided from the plan, not from the data. Counting every column that a transaction had read would
make ordinary forms conflict on equal edits. One computed side is enough for a conflict. Two copies of one write agree, which
needs the original author on rewritten versions; without it, two equal reverts would conflict.

## Resolving only what was shown

| Option | Result |
|---|---|
| Require `revisions` | Breaks the documented request, and every SQL caller. |
| Put the revision in the conflict's ID | Stateless, but an ID would no longer survive a third version or a reverted resolution. |
| **Record the node's version vector when an account lists a conflict** | Needs no row read, and also covers children that a deletion would cascade to. It cannot tell apart people who share an account. |

## One cascade package

SQL writes and resolutions share the forward traversal, and restores and collection share the reverse one. The reverse one scans
each side of a foreign key once. Collection beside a chain of 4,000 deleted rows takes 0.1 CPU seconds.

# Which parent a reference means

## Problem

[Generations](row-identity.md#children-of-a-reused-key) left three ways for a visit to reach another patient without a conflict: a
foreign key to a `UNIQUE` value, a late child of a row that had adopted its author's children, and two foreign keys that shared one
number. A fourth turned up on the way: two equal writes of one reference, meant for different parents, agreed.

## Identities instead of a counter

A row has a 32-bit identity, and a reference has a mark for each foreign key. The check is equality, so a row that a revert brings
back gets its children again without rewriting them. The first row of a primary key has an implied identity, and references to it have no
mark. A list of marks takes one word, so a version has the same size as before.

| Option for `UNIQUE` values | Result |
|---|---|
| Count the holders of each value | A deleted row's value leaves no marker, so the next `INSERT` cannot know the count. |
| Mark new holders once the table has released any value | Misses two nodes that give one number to two patients, of whom one is renumbered before they sync. |
| A permanent record of each released value | Keeps medical record numbers after collection, and exceeds a marker's 16 bytes. |
| **Always mark the reference** | Sound, and costs only such foreign keys. |

| Option for adoption | Result |
|---|---|
| The parent records its author's version vector | Up to 640 entries in a presence, and a dot in every index entry. |
| Write each child's reference again | Outranks a concurrent correction of that reference. |
| **Each child gets a pending presence with the mark** | One operation for each child, as in a cascade. It merges from a branch and reverts like any other. |

Only the chosen options were built.

## What failed

- An acceptance first added to the parents that a child was written for. With the intent oracle's foreign key pointed at a `UNIQUE`
  column, 6 of 2,100 histories failed, most because an adopted child returned to its first parent. An acceptance now replaces the
  earlier marks. Of 1,400 histories run again, 2 are still reported; in both, an author had seen the child and adopted it.
- The incremental check looked only at removed or marked index entries. An entry that lost its last mark kept its conflict on that
  node, and not on one that received both commits together.
- Merges and reverts copied marks only with changed values. In 7 of 400 random histories, a merge into an unchanged node or a revert of
  the latest commits opened a conflict. A generator without concurrency, whose oracle is a plain anti-join, found six causes: an equal
  reference to a new parent, an implied identity whose generation differs on the node, an acceptance withdrawn on a branch, one lost
  with its row's deletion, one copied into the deletion, and an adopted child that changed its key.
- A revert wrote one version for several: one of two equal references to different parents, which closed their conflict, and the
  identity of one of two concurrent inserts. It now writes their combined marks.
- Referential actions went by value. Renumbering a duplicate left its children behind and failed at the commit, and a change of a key's
  new row took along, or deleted, a child that was in a conflict because it meant the previous row. Actions now compare marks, but
  only if the value is shared or the child's table has a conflict.

## Hash collisions

An identity is compared only with those of rows that hold the same value, and a subject only with the other marks of one row. So the
size of a table does not matter, although 3 million rows contain about 1,000 pairs of equal identities. A collision gives a late child
to the value's new row without a conflict, on every node alike. Its probability is 2^-32 for each value that passes while a child is
in flight: at 1,000 such cases a year, once in 4 million years. These figures are computed, not measured. Wider marks would double the
cost below.

## Cost

100,000 parents and 300,000 children of three integers, each updated once, and 4,000 single inserts. CPU seconds, three alternating
runs on a busy machine.

| Foreign key to | Import of the children | Bundle, bytes | Applying the bundle |
|---|---|---|---|
| The primary key, before | 1.64 to 1.66 | 648,400 | 1.07 to 1.53 |
| The primary key, after | 1.40 to 1.66 | 648,400 | 1.06 to 1.33 |
| A `UNIQUE` column, before | 1.72 to 1.81 | 648,500 | 1.44 to 1.58 |
| A `UNIQUE` column, after | 3.99 to 4.52 | 3,081,400 | 1.98 to 2.32 |

The single inserts took 1.4 to 2.3 s in every variant.

## Listings and previews

Everybody is `root` by default, so one connection's listing stood for what all had seen. A listing is now recorded for its client too.
A connection pool can list again on another connection, so a refusal moves the client's record to the account, where any listing replaces it.
The record was also written without an fsync, and a resolution's preview token did not cover a hidden version that it would discard.

Refusing a conflict that nobody had listed on the node was rejected: the interface lets a client list on one node and resolve on another.
A `preview_token` column in the procedures' results was built and dropped, because a client that scans three columns then fails.

## Restoring in bulk

`BenchmarkRestore` restores 50,000 rows. The time had gone into allocation: each tombstone was built twice, each row read three times,
and each conflict's detail kept. The changes were measured only together. CPU seconds, three alternating runs:

| Conflicts | b727b5d | 5c2c663 | After |
|---|---|---|---|
| `delete` | 1.50 to 1.92 | 2.03 to 2.47 | 1.86 to 1.95 |
| `foreign_key` | 1.43 to 1.71 | 3.72 to 4.57 | 2.06 to 2.55 |

Since b727b5d the second also affirms each child, so its commit has twice the operations.

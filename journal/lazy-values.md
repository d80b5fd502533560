# Lazy values in SQL and in collection

A laptop lacks most photos, so each statement that fetches a value without need fails offline. A collection that removes a value which is
still needed loses a photo.

## Which statements fetch

A scan leaves a `lazyValue` in the row instead of the content. The question is who replaces it.

| Option | Result |
|---|---|
| The scan, for each column that the plan selects | The first version. `ORDER BY ... LIMIT 1` fetched every photo, and so did `SELECT caption` from a view with `*`. |
| Each expression, when it reads one | Not built: every function and comparison would have to know the type, and one that did not would give a wrong answer. |
| A loader node in the plan | Not built: column origins, `FOUND_ROWS` and plan reuse match on the plan's shape. |
| **The outermost node that only passes the column on** | Chosen. It is decided when the node's iterator is built, and any node that it does not know loads at the scan. |

A write handles whole rows, so there the scan loads only the columns whose names an expression has. `IS NULL` needs no content.
These still fetch more than their result has: `EXISTS (SELECT * ...)` that does not become a join, `DISTINCT` and `UNION` over the column,
and a plan in which an expression reads a large text column through an alias. `LENGTH` fetches, because a character set can change it.

A test that runs about 70 statements on equal tables with and without the policy found the faults that the first tests had missed:

- A query that named no key column panicked: the scan had not decoded the key that names the value's row.
- An upsert on a table with `ON UPDATE CURRENT_TIMESTAMP` failed, because go-mysql-server compares the whole rows. The existing row now
  takes the inserted content if their references are equal, and otherwise compares as the reference's text.

We took `VALUES(image)` for a function. In an `INSERT` it is a field with the column's name, so only its index tells it from the old value.

Reading the callers of `Value.String` showed that `combine` would merge the descriptions of references as if they were the texts. It now loads them.
Its result is stored in the commit, not as a lazy value.

## Fetching in a revert

A revert, merge or resolution holds the merge lock, and fetched under it: 40 photos at 2 Mbit/s would have stopped all sync for 240 s.
Now the attempt lists what it lacks and ends. The request fetches those values without a lock, leases them, and plans again.

## The sweep

Marking the latest view is not enough.

| Also needs a value | Why the latest view lacks it | Now |
|---|---|---|
| An open transaction | `gc --older-than 0s` collected the row after its snapshot | Open views are marked. |
| A retained commit | It is unconfirmed, so it outlasts the commit that superseded it | The log is marked. |
| A write that was folded before the sweep and published after | It reported its references too early | The sweep takes its view under both locks. |
| A branch that is being created or refreshed | It is not listed yet | A sweep that overlaps one removes nothing. |
| Lost commits that a peer will return | They are absent | No sweep runs. |

The log and the earlier views are read only while a file is still unmarked, so a node without garbage reads each table once. That cost is unmeasured at scale.

One test found 6 files after `gc`, and expected 4. We suspected the sweep, but the test was wrong: a branch copies the node's history, and can revert a deletion from before its creation.

In 200 random histories, the first oracle reported two losses that were none. A late commit can name a version whose first superseding commit was collected. The store
has no reference for it then, with or without the file.

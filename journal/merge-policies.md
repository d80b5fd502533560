# Merge policies, `combine` and `sum`

Unmodified applications opened conflicts in counters, caches and JSON values. They cannot carry column comments, and their migrations would drop them.

## The attribute

A policy is a field of the column's definition. A `MODIFY` inherits it in the SQL layer, not in replay, so changes of formats 1 to 3 replay as before and need no migration.
The first version refused a type that the policy did not fit. That would stop an application's migration, so it now removes the policy with a warning.

## `combine`

| Diff library | 5,000 lines, 500 separate changes on each side |
|---|---|
| go-udiff 0.4.1 | A false overlap: its search stops at 100 edits |
| sergi/go-diff 1.4.0 | Merges |

A pending version of a revert or merge superseded nothing, so its base comes from the commit's settings. After a refresh the branch's base includes the competing edit, which a
combination would silently remove, so that case is refused.

## `sum`: what differs from the first design

| First design | Problem | Now |
|---|---|---|
| A replacing write stores its value minus the terms seen | Writing 5 after +10 stores -5 in an unsigned column; NULL has no such form | It stores the value, and the sum seen as a mark |
| The copy with the highest original clock counts | Copies keep no clock | Updates are numbered in their chain, and reverts have a revision |
| A term's ID is its first dot | The dot is unknown when the operation is built | A random ID |
| Equal inserts always conflict | Two zeros lose nothing | Zero is exempt |
| Only an update closes an overflow | Assigning the shown bound changes no row | `keep` does too |
| Only a revert closes overlapping reverts | It can be pruned | `keep` does too |

`TestSumHistories`, which computes totals from the requests alone, found these mistakes:

- An ID from the epoch and the clock repeated, because a process has no epoch before its first commit.
- Reverting a merge that held an update and its revert must undo the revert first.
- A revision must never decrease. Withdrawing a term, or omitting a deletion's last values, let an older concurrent state win.
- A revert in a deleted row started at revision 1, below the one in the tombstone.

`BenchmarkCounter`, three runs of 20,000 commits on a busy machine:

| Policy | Microseconds | Allocations |
|---|---|---|
| `conflict` | 324, 354, 357 | 196 |
| `sum` | 336, 343, 350 | 219 |

## Undoing one of two reverts

Three seeds of `TestSumHistories` put an update back although another revert of it was in effect. The ledger was right in each.

| Seeds | Cause | Rule now |
|---|---|---|
| 485, 684 | The revert of a merge wrote one term for each epoch, which could be the term of a single update's revert. So the total depended on whether the branch's process had restarted between two updates. | A revert term's identity includes a hash of all updates that its target added to the cell. Equal ranges still subtract once. |
| 620 | A refresh into a deleted row did not see the revert that the deletion had removed, and recorded the branch's equal revert as its own change. | Merges read the tombstone's terms, as reverts do. |

The first guess, two overlapping merges, was wrong: one merge suffices. A ledger with one state for each update was rejected without a run, because one term
cancels all updates of an epoch together.

## Open

- An update reads all terms of its cell. That is not measured for many writers.

# What `restore` writes

## Problem

The first rule was the same as for reverting a delete: write every column's deleted value, as `pending` where an edit
survived. Two counterexamples:

1. A clinic deletes a patient while a laptop changes the phone from V to E. The clinic resolves with `keep`, which
   supersedes E. The laptop concurrently resolves with `restore`, which writes V and does not mention E. After sync the
   delete conflict is open again and holds V. E, the edit that the restore was for, is in no table and no conflict.
2. Without any concurrency, `restore` closes the delete conflict and opens an update conflict between E and V, although
   the author of E saw V and replaced it. Every restore would need a second resolution.

## Options

| Option | Outcome |
|---|---|
| Write only the columns without a survivor | Fixes 2. In 1 the phone has no version at all. |
| Supersede the survivors and write their values as `direct` | Fixes both, but the edit loses its author, and the copy's newer clock outranks a later edit that is still offline. |
| Leave the survivors, and repeat their values as `pending` | Chosen. Equal values are no conflict, and the copy outranks nothing. |

The deleted value is also written, unless the row's history shows that a commit other than the deletion superseded it.
It then still competes with an edit that never saw it. Every column is written, as before, which is what keeps a row whole
when a concurrent resolution discards the survivors. Leaving out the copies fails `TestOppositeConcurrentResolutionsLoseNothing`.

Reverting a delete keeps the first rule. There the conflict between E and V must appear whether E arrives before or after
the revert, and the revert has not promised to bring back E.

A second review tried to return to the first rule and kept this one: both counterexamples stand, and the first loses an edit.

## Finding what a deletion cascaded to

No index lists deleted rows, and the deletion's commit can be pruned. A restore scans the child table's deleted rows once
per foreign key, without decoding the shown ones, and takes those whose deletions are all among the parent's. Reading the
commit would be faster while it is retained, but would be a second path for an action that a person takes by hand.

A marker with the same deletion does not refuse the restore. After a bulk deletion such markers are usually other patients'
children, because collection keeps exactly the tombstones that an open conflict needs.

## Listing

With four threads on a busy machine, listing 100,000 conflicts with their authors took 0.8 to 1.5 s, and resolving them 1.1 to
1.8 s. One cell with 640 versions lists in 2 to 3 ms and resolves in 1 to 4 ms; with 6,400, in 45 to 66 and 14 to 17 ms.
A unique conflict's detail does not name the other rows, which would make the list quadratic.

# Node-local and temporary tables

## Problem

In three applications on two nodes, 47 edits of different items gave 38 conflicts, 26 of them in caches and user state. Installers and reports also need temporary tables.

## Node-local tables

| Question | Chosen | Rejected, without building it |
|---|---|---|
| How does a table become local? | It is dropped, and created under another ID. A concurrent insert is then the conflict of any drop. | A mutable attribute: one table would hold both kinds of row, and every reader would have to tell them apart. |
| Where are the rows? | In the table's usual key spaces, written by the same fold and batch as the commit. | A second store needs a two-phase commit. Commits that sync omits would break the hash chain. |
| What is a record? | One insert, whose dot is a hash of its content. Each write replaces it. | Versions and markers: a session table would grow for ever. |
| What if another node adds a constraint that local rows break? | The conflict is stored without an ID, and is not listed. | Not storing it lets the planner trust a broken `UNIQUE`. Listing it makes nodes with equal commits differ. |
| Foreign keys between the kinds? | Refused. | A replicated child's conflicts would depend on one node's rows. A local child would need cascades from sync and reverts. |

The first deletion was an operation without writes, which the decoder refuses. It is now a NULL presence.

## Temporary tables

The first plan was a private store of local tables. A schema change cannot follow row changes in a transaction, so that needed a store for each table, with its files and fsyncs.
A write set already has indexes, savepoints, bounded memory and a file that the next start removes. So a temporary table is a transaction that never commits.
It keeps the entries of deleted rows, so a commit copies the table once replaced rows exceed half of its keys.

Three places took a hidden permanent table for the temporary one, or the reverse. `TRUNCATE` applied its foreign keys. `AS SELECT` from the same name would have read the new, empty table.
A write through a view read a temporary table in the view's own condition, with which an account could have reached rows outside the view; that is now refused.

## Faults that a tester found

The tester, a model, found these on running nodes.

| Fault | Fix | Rejected, without building it |
|---|---|---|
| A node with no local rows changed the primary key, or reverted a creation, which hid the rows of all others. | No check takes a local table for empty; both are refused. | Conflicts for the hidden rows: a local record has no commit, so every deliberate drop would list all rows too. Copying rows on arrival: they can collide under the new key. |
| An `UPDATE` rebuilt the record from the shown values, which erased unfit and dropped ones. `repair` did too. | Both keep the stored values. | |
| `repair` kept a rolled-back store without the local rows of the rest of its log. | It applies the last state of each row that the damaged log or a later file has, unless the store has a later write. | The last state in all files: an ingested deletion has no sequence number, so truncated rows would return. |
| A computed value lost its flag in a temporary table or a function. | Temporary and local cells count as variables. A function reports its reads and totals while it runs. | Reading function bodies beforehand misses views. |

## Deletion markers

`repair` ordered a deletion by Pebble's sequence number. An ingested deletion has none, and a rolled-back log assigns its numbers again, so deleted rows returned.
A deletion now writes its clock to a key space of its own, in the same fold. A marker in the row's record was rejected, since every scan of a session table would step over it.
Collection removes markers after 7 days at most, once it has compacted the table, and never while damage is unrepaired. The added write was not timed.

## Open

- The simulator and the fleet checker have neither kind. `TestLocalTableMatchesReplicatedOneUnderRandomOperations` covers merges, state sync, collection and power loss.
- `repair` holds one local table's rows in memory. It [refuses](bugs/repair-of-destroyed-writes.md) if a damaged block can have had a later change.
- The rows of a dropped local table stay on each node until it runs `mesh_erase_dropped`.

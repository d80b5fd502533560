# What the product promises, and what tests each promise

## Problem

The checker was written with the product, from the same understanding. This audit, by somebody who wrote neither, lists
what the design and the manual promise, and asks of each promise whether a recorded fleet run could show it broken.
[fleet-runs.md](fleet-runs.md) has the runs.

## The five promises

| Promise | What the checker asserts | Gap found | Now |
|---|---|---|---|
| 1. An acknowledged edit survives a crash or power loss, and is never lost network-wide | Session counters never go back on a node, and reach the final state. Measurements, added columns and edited values are there too. | A recorded disk loss excused every edit of that node, also one that had waited for replicas. | A share of the inserts runs under `mesh_min_replicas = 2`, and only three lost disks excuse one. |
| 2. Equal commit sets show equal tables and conflicts | Digests at equal commit sets; final rows and conflicts read through SQL. | A node whose final state was never recorded, because its machine was down or its file was not collected, passed silently. Indexes were never compared with rows. | Every node that appears in the history needs a final state, which includes `verify`. |
| 3. Commits show whole and after their dependencies | Two counter tables agree in every snapshot; a snapshot includes what each of its transactions had read. | Dependencies between cohorts are not checked. | Unchanged. The small fault run uses one cohort, so there it is complete. |
| 4. A deleted row returns only by revert or resolution | No snapshot that includes a deletion shows the row; nor does the final state. | As for 3 in snapshots. The final check is complete. | Unchanged. |
| 5. Overlaps and constraint breaks are listed | Each value is shown, listed or knowingly replaced. Listed `unique`, `check` and `foreign_key` conflicts equal the breaks in the rows. | A resolution excuses all earlier writes of its row. `schema` conflicts do not arise, since the only migration adds a column. | Unchanged: two thirds of the patients are never resolved. |

## Further promises of the manual

"Fleet" means that the recorded runs test it. The others rest on the repository's tests, and this audit adds nothing to them.

| Page | Promise | Tested by |
|---|---|---|
| deployment | Killing a node or cutting its power loses no acknowledged edit. | Fleet, with real power loss. |
| deployment, sync | `mesh_min_replicas` acknowledges only what N other members hold durably. | Fleet (new). |
| deployment | A backup is consistent and does not block writers. A restored node gets its commits back, and its new edits merge. | Fleet: backups are taken under load, and restored. |
| deployment, sync | A lost disk is replaced by inviting the same name again. | Fleet. |
| sync | A restored node answers no SQL until it has its commits back from a peer in reach. | Not by the checker, which cannot know whether a peer was in reach. `internal/peer` tests. |
| sync | A commit is requested from one neighbour; a dead or stalled one is replaced in seconds; a slow peer holds back only itself. | Fleet figures: crossings, and visibility while a server dies. |
| sync | A cut transfer resumes. Bundles can be lost, repeated or swapped. | `internal/replication` and `internal/peer` tests. |
| sync | Invitations expire and enrol one node. A revoked or foreign node is refused. | `internal/peer` and `test/e2e`. |
| retention | Collection never changes tables or conflicts, and needs no other node. | Fleet: `gc` of everything runs during the faults, and digests are compared. |
| retention | A late peer needs no wipe, keeps its unsent edits, and brings back no row. | Fleet: every node that falls behind a collection, and the 30-day return. |
| retention | A full disk fails writes clearly and loses nothing. | `internal/store` tests. |
| history | A revert keeps later edits and lists the overlaps. A branch merge is atomic and happens once. | Fleet: single rows under faults, and the 100,000-row revert. |
| conflicts | Conflict IDs and details are equal on all nodes. Concurrent resolutions lose nothing. | Fleet for equality; scenario tests for resolutions. |
| schema-changes | The same migration on two nodes counts once. | Fleet. |
| schema-changes | Renames, retypes and drops merge, and keep data in `schema` conflicts. | Simulator and scenario tests. |
| sql | A transaction reads one snapshot; a lost race is error 1213 and changes nothing. | Fleet: a failed transaction that shows anywhere is a violation. |
| sql | `AUTO_INCREMENT` keys never collide. Grants cover system tables and procedures. | `internal/sqlengine` and `test/e2e`. |
| commands, api, import-export, console | A failed import changes nothing; exported text is no formula; nothing works without credentials; logs hold no row values. | The tests of those packages. |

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
| sync | A restored node answers no SQL until it has its commits back from a peer in reach. | Not by the checker, which cannot know whether a peer was in reach. `internal/sync/peer` tests. |
| sync | A commit is requested from one neighbour; a dead or stalled one is replaced in seconds; a slow peer holds back only itself. | Fleet figures: crossings, and visibility while a server dies. |
| sync | A cut transfer resumes. Bundles can be lost, repeated or swapped. | `internal/sync/replication` and `internal/sync/peer` tests. |
| sync | Invitations expire and enrol one node. A revoked or foreign node is refused. | `internal/sync/peer` and `test/e2e`. |
| retention | Collection never changes tables or conflicts, and needs no other node. | Fleet: `gc` of everything runs during the faults, and digests are compared. |
| retention | A late peer needs no wipe, keeps its unsent edits, and brings back no row. | Fleet: every node that falls behind a collection, and the 30-day return. |
| retention | A full disk fails writes clearly and loses nothing. | `internal/storage/store` tests. |
| history | A revert keeps later edits and lists the overlaps. A branch merge is atomic and happens once. | Fleet: single rows under faults, and the 100,000-row revert. |
| conflicts | Conflict IDs and details are equal on all nodes. Concurrent resolutions lose nothing. | Fleet for equality; scenario tests for resolutions. |
| schema-changes | The same migration on two nodes counts once. | Fleet. |
| schema-changes | Renames, retypes and drops merge, and keep data in `schema` conflicts. | Simulator and scenario tests. |
| sql | A transaction reads one snapshot; a lost race is error 1213 and changes nothing. | Fleet: a failed transaction that shows anywhere is a violation. |
| sql | `AUTO_INCREMENT` keys never collide. Grants cover system tables and procedures. | `internal/sql/engine` and `test/e2e`. |
| commands, api, import-export, console | A failed import changes nothing; exported text is no formula; nothing works without credentials; logs hold no row values. | The tests of those packages. |

## Second audit, after the speed work

Since the first audit (its results are in [fleet-runs.md](fleet-runs.md)), the log is synced outside the write lock, large merges run in
steps and accept segments while they arrive, plans are reused, and state sync, imports, reverts and retention changed. The five promises
are the same. The load reached few of the new paths:

| Path or new promise | Why the load missed it | Now |
|---|---|---|
| A merge in steps, with local writers and power cuts | No backlog came near 32 MiB, and under `gc 0s` a lagging node gets a state sync instead. | A second round keeps history, and makes backlogs of 170,000 small commits and of 100,000-row commits. Nodes are frozen in the sort, the fold or the installation, and then lose power. |
| An import is one commit, and a failed one changes nothing; large updates, reverts and deletions | No commit wrote more than a few rows. | Every read must show a batch exactly as one of its commits left it, and never go back. Other nodes edit its rows meanwhile. |
| Results are the same with and without a reused plan | No statement was prepared, and the only migration appended a column that no query read. | Statements stay prepared while every node adds, drops and retypes columns and an index. A prepared, a repeated and a new query must agree in one snapshot. |
| Concurrent drops and retypes give equal `schema` conflicts | As above. | Those migrations are under the digests and the final comparison. Nothing asserts that each such conflict opens. |
| Collection waits for connected peers | | The visibility figures below. |
| Downtime that a peer confirms counts toward retention; a restore brings back dropped values | | Not in the fleet. `internal/storage/store` and `internal/history` tests. |

### The fault that it found

The first run of the new load, 45 s with 6 nodes on one machine, broke promise 2. At equal commit sets, one server listed a version in a
`delete` conflict that the deletion had superseded. `verify` passed, because that node's row was consistent with itself.

The history showed that the server had written the version itself, while it was catching up on large imports, and that a peer deleted the
row 30 ms later. A merge computes from a snapshot, and replays on its result the local commits made since. That is right only if they are
concurrent with everything in the merge, which held while the merge's commits were fixed before its snapshot. Since `ea30505` it accepted
further segments, and one of those can depend on a local commit that the snapshot lacks. The deletion then found nothing to supersede, and
the replay added the version. An update in place of the deletion leaves a false `update` conflict on that node alone.

The simulator could not see it: it runs a task to completion, so no segment arrives during a merge.

| Option | Verdict |
|---|---|
| Refuse later segments that depend on such a commit | On a busy server nearly all of them do, so the overlap would be lost. |
| Add the local commits to the sorted runs | A second way to replay. |
| Take the snapshot after the last segment | Chosen. Decoding and sorting never read it, and fewer commits are left to replay. |

Every merge job now also fails instead of replaying a commit on which it depends. The other jobs (state sync, collection, a large local
commit) fix their input before their snapshot. `TestArrivingCommitsCanDependOnLocalCommitsOfTheMerge` failed without the fix.

Two of the [broken builds](fleet-checker.md) no longer applied to the source. They are repaired, a build that keeps plans across schema
changes is added, and the checker catches all seven. No broken build covers the merge in steps; the fault above is the evidence there.

### Results

Each is one run, after the fix. The schedules are in `experiments/fleet/README.md`, and the links are as in the first audit.

| Fleet | Build | Rounds | Assertions of promises 1 to 5 | Violations |
|---|---|---|---|---|
| 16 nodes on 8 machines of 4 cores | `7edb4b1` | Faults, 21,775 commits; backlogs, 183,526 | 1,006,685; 14,057; 1,087,422; 21,211; 10,901 | 0 |
| 160 nodes on 60 machines, 3,000,000 rows | `7e446d2` | Faults, 31,982 commits in 150 s | 897,274; 14,378; 1,275,946; 16,558; 9,900 | 0 |
| 16 nodes on 8 machines, repeated | `26b2681` | Faults, 21,746 commits; backlogs, 201,257 | 1,079,187; 14,560; 1,177,596; 23,174; 12,622 | 0 |
| 6 nodes on one machine, with steps from 32 KiB instead of 32 MiB | | Faults without power cuts, 16,948 commits | 58,719; 7,981; 111,549; 8,116; 6,859 | 0 |

In each 16-node run, 11 nodes lost power inside a merge in steps: 3 in the sort, 4 in the fold and 4 at the installation. No node logged an error.

| Visibility under the faults, with `gc 0s` | p50 | p99 | Maximum | `gc` unanswered: 15 s passed, or the node was stopped |
|---|---|---|---|---|
| First audit: 640 nodes, 7,900,000 rows | 4.8 s | 67 s | | 156 of 162 |
| 160 nodes, 3,000,000 rows | 0.49 s | 21.9 s | 50.1 s | 46 of 162 |
| 16 nodes, 35,000 rows, twice | 0.38, 0.38 s | 21.9, 21.9 s | 23.7, 24.3 s | 0 of 115, 2 of 97 |

The p99 is now the length of the 22 s partition. The first two rows have the same 15 laptops a server, but the second has a quarter of the
nodes and less data, so they do not show how much of the gain is the wait for connected peers. In the second, the slowest 1% of nodes
still took 46 s at p99; we did not trace them.

### What went badly

- **A 100,000-row `UPDATE` whose rows other nodes keep editing took 8 to 23 s**, because it loses three races before it excludes other
  writers. They then waited 2 to 3 s. The manual says so, and no promise is at stake.
- Beside those updates in the first run, and 6,600 inserts a second, 14% of the inserts timed out, and visibility in that round was 12 s at the median. Half
  the machines were cut off or frozen for most of its first minute, so this is no figure for a healthy fleet.
- Laptops peaked at up to 655 MB in the second round, above their 512 MB, with commits of 40 MB and the checker's scans.
- In the first row's second round, 88% of the single-row edits of batches matched no row, because the load drew rows of a large batch for the small
  ones too. That is corrected in the later runs.

## Repeat before the release of format 1

One run on `a7b79b4`, by a checker who wrote neither the product nor the load: 16 nodes on 8 machines of 4 cores, with both rounds and
unchanged schedules. The faults round had 22,333 commits, and the backlog round 202,218.

| Promise | Assertions | Violations |
|---|---|---|
| 1. Acknowledged edits are never lost | 1,055,369 | 0 |
| 2. Equal commit sets show equal tables and conflicts | 14,251 | 0 |
| 3. Commits show whole and after their dependencies | 1,119,775 | 0 |
| 4. Deleted rows stay deleted | 23,850 | 0 |
| 5. Overlaps and constraint breaks are listed | 12,687 | 0 |

All 16 nodes ended with the same commit set, tables and conflicts, and none logged an error. On the same commit, 5,000 simulator histories
with new seeds, 572,330,000 to 572,334,999, all passed.

A run without violations proves little if its faults did not happen, so the logs and histories were read for each:

| Fault | Evidence |
|---|---|
| Power loss | Each node's log has one start for each scheduled restart, 39 in all with the two for clock skew, and no other after its first. |
| Power loss in a merge in steps | 11 nodes were frozen with staged files: 3 in the sort, 4 in the fold and 4 at the installation. |
| Partitions | Links across them ended with ping and dial timeouts. Visibility in the faults round was 0.37 s at p50 and 21.5 s at p99, for a 22 s partition. |
| Restored disk | The server went from 5,028 commits to 1,858, refused SQL for 2 s, and had 5,607 when it answered again. |
| Erased disk | The server enrolled again, logged that it had lost commits, and received 12,475 before it served. |
| Clock skew, the 10 s pause, the one-way partition | Their steps reported success, and both skewed laptops restarted on schedule. Their effects were not confirmed separately; no retained commit has a skewed date. |

The backlog round is still slow. Of 197,999 burst inserts, 5.9% timed out. Visibility was 17.8 s at p50 and 60.6 s at p99, and 410 pairs of
probe and node were still outstanding when the load ended; all nodes converged within 5.4 s after it. Laptops peaked at 597 MB, above
their 512 MB, and servers at 963 MB.

## Third audit: format 2

Format 2 added relayed segments, rows before history, key prefixes, repair, a durable record of lost commits, row generations and affirming
resolutions. The design has two principles. That a node shows a function of its commit set is promise 2. That every acknowledged write is
shown on the row that its author meant, listed, or knowingly replaced is promises 1 and 5, but nothing checked "the row that its author meant".

| New promise | Why the load missed it | Now | Broken build |
|---|---|---|---|
| An edit of a row never shows on the next row with its key | No key was reused. | Each node keeps replacing the row of one key, while all nodes edit it. | `5-key-keeps-generation` |
| A resolution affirms the duplicates that it keeps | Any resolution excused a missing row. | All nodes resolve the same duplicates. Each value must keep a row or a `delete` conflict. | `5-resolution-affirms-nothing` |
| History that follows its rows is whole, and refused until then | Digests cover no history. | Nodes show a random retained rewrite, which must have its previous values. | `2-backfill-omits-row-history` |
| Key prefixes change no commit | No key was a UUID, and local links had no limit. | Imported keys are UUIDs; `--link-mbit`; the `absence` fault. | `2-key-prefix-names-wrong-row` |
| Relayed commits arrive whole, also if their relay dies | Small imports were not relayed. | A relay is frozen and loses power between offering and merging. | `3-relayed-commit-loses-rows` |
| A node that knows of lost commits answers no SQL, across restarts | The checker could not tell whether the node knew. | After a backup or an empty disk, the first snapshot must include what some peer had shown. | `1-restart-forgets-lost-commits` |
| Damage is never silent, and `repair` names what is lost | No fault damaged a file. | Damage counts as a disk loss only if the repair reports one. | `1-damage-passes-for-torn-write` |

The checker catches these seven builds and the earlier seven. It missed a build that never gives up on a stalled relayed segment, in one
run in which no segment may have stalled; that build is not kept. Computed values, primary key updates, erasure, bundles and `accept-loss`
are not in the fleet's load.

### The faults that it found

**`repair` dropped intact commits and reported no loss.** In 90 s of the `damage` fault on 8 nodes, promise 1 had 1,502 violations and promise
5 had 4. A node with a damaged write-ahead log opens at an earlier state. If it reached a peer before the repair, the peer confirmed all of
the shortened epoch, and the node deleted that epoch's confirmation key. `repair` read the deletion as "wholly confirmed", and so took the
unsent commits after the damage for commits that a peer holds. A rolled-back store now keeps the key. Never deleting it would
also work, but would leave a key for each start. The same run then had no violation. `TestSyncBeforeTheRepairDoesNotConfirmRolledBackCommits` fails without the fix.

**`repair --offline` showed an edit on the wrong row.** This came from reading that code. If the damaged record held a peer's replacement
of a row, a salvaged edit of the new row was shown on the old one. It is now omitted and reported, as other edits of missing rows are.

One assumption of the checker was wrong: that a session's counter proves all of its earlier commits. A repair can lose one commit and
salvage its successors. The history now has each transaction's commit ID, and only the IDs that a repair reports as lost or incomplete are exempt.

### Results

One run on `8e93628`, built with the five trace lines of `experiments/fleet/tracing`: 16 nodes on 16 machines of 4 cores, with both rounds of
`experiments/fleet/README.md`. It took 330 s. All nodes ended with the same 79,820 commits, 324,150 rows and 10,366 conflicts.

| Promise | Assertions | Violations |
|---|---|---|
| 1. Acknowledged edits are never lost | 1,565,796 | 0 |
| 2. Equal commit sets show equal tables and conflicts | 26,249 | 0 |
| 3. Commits show whole and after their dependencies | 2,089,296 | 0 |
| 4. Deleted rows stay deleted | 41,001 | 0 |
| 5. Overlaps and constraint breaks are listed | 33,650 | 0 |

| Fault or path | Evidence |
|---|---|
| Returns | Three laptops each brought 7 to 9 commits of 50,000 rows. Every node assembled relayed segments and joined rows; two expanded key prefixes. |
| A relay dies | server2 was frozen 2 s into the return after relaying 1.4 MB. After the power cut it had none of laptop2's 8 large commits. |
| Power loss | No restart found its previous process. server6 was frozen in a fold with staged files, and laptop8 with 1,615 commits pending. |
| `gc` while history arrives | laptop7 pruned 7,105 commits with 18,378 pending. Five servers each pruned over 37,000 while laptop10 had 35,114 pending. None was pending at the end. |
| Pauses | The two servers answered nothing for 10.0 and 8.2 s. |
| Partitions | Probes stopped crossing the 22 s partition for 25 s, and the first one-way partition for 11 s. The second one-way partition overlapped other faults, and is not confirmed. |
| Old and empty disks | Both servers logged lost commits, and had caught up at their first answer. |
| Damaged log | laptop3 corrected its flipped bit. laptop4 refused SQL; its repair salvaged 9 commits and reported 1 lost. |
| Damaged tables | server5 reported all 92. A power cut interrupted its repair, and emptied those files, which the injection had not synced. The second repair lost nothing. |
| Clock skew | The two laptops wrote commits dated 2024 and 2029. |

Only the two nodes with zeroed sectors logged errors. Laptops peaked at 492 MB, and servers at 560 MB. Ten nodes pruned history that they
had been waiting for, as the manual says they do once their peers have collected it.

Later commits changed compaction, dialling and two merge rules. `009afd0` and `fab3032` each passed one run of `meshbench fleet run`: 10 nodes
on one machine for 80 s, with all eight faults, imports of 70,000 rows and 20 Mbit/s. Those runs have no power cuts.

## Fourth audit: caches, spills, staging and reference marks

The five promises are unchanged. The manual adds the first four rows below; the other mechanisms must only keep the old promises.

| Promise or mechanism | How the load reaches it | Broken build |
|---|---|---|
| A child belongs to the parent that its author saw, by primary key or `UNIQUE` value. The next row's deletion does not cascade to it. | New: each edit of a row that keeps being replaced adds a child. Exactly the children of earlier rows must be conflicts. | `1-reference-accepts-any-parent` |
| A trigger's writes are part of its commit | New: a trigger with an `IF` inserts those children from `OLD` and `NEW`. | `3-trigger-keeps-old-row` |
| An invalid segment costs only its sender | New: `faults/corrupt-segments.sed` makes a node change a key in one segment of 50. | `2-refused-commits-are-never-merged` |
| A restart loses only the segment of a slow transfer that is in flight | Kills at 1 Mbit/s | `2-restart-changes-staged-segment` |
| Parent ranks in a state sync | New: the replaced rows have UUID keys. No parent had one. | `2-parent-rank-names-wrong-row` |
| The row cache | Any load | `2-row-cache-survives-ingestion` |
| Transactions and commits outside memory | Imports of 100,000 rows, or `thresholds/small-steps.sed` | `3-transaction-loses-spilled-writes`, `3-spilled-commit-loses-part`, `3-received-commit-loses-part` |
| Paced and split merges | A round trip of 20 ms or more, and backlogs | `2-paced-merge-never-starts`, `2-split-merge-changes-rows` |
| Shared log segments | Several laptops that request one import | `2-shared-segment-has-wrong-key` |

The builds for refusals, pacing and shared segments can only stop convergence, because the receiver verifies hashes and dependencies. A first
build for spilled writes was not caught: it refused every import with a false foreign key error, and **no check requires that a valid request
succeeds**. The errors in the histories were therefore read separately.

Two runs of a coverage build reached 46 of 52 statements of the row cache, 72 of 80 of the spilling map, 55 of 66 of spilled bodies, 95 of 111 of
staging, 117 of 125 of parent ranks, and 64 of 66 of pacing and splitting. Not checked: stored procedures, cursors and handlers; primary key
updates; accepting a new parent; the refusal of a resolution after a stale listing; and the window in which damage passes for a torn write.

### Changes to the checker

A repair that reported one lost commit used to excuse all of its node's earlier unreplicated writes. The history now has the commit ID of each
write that is checked. A repair excuses the IDs that it lists, and a write whose ID the client failed to read; the wide exemption remains only
after `may_omit_lost_commits`. The repaired node must also still show its own other transactions.

If `verify` failed on the one node whose rows are recorded, the checker asked for a final state instead of reporting promise 2. The broken row
cache showed that.

### The fault that it found

**`repair` gave children to the wrong parent, without a conflict.** It was one violation of promise 5 in the first 60 s of the `damage` fault
with the new load. A salvaged commit chose its reference marks again, from the state after the repair's sync. So a salvaged `REPLACE` adopted
the children that a peer had written for the old row, and a salvaged child moved to the row that a peer had put under its key. `13c7d0d` keeps
the original marks. A run of 150 s with 39 repairs then had no violation.

### Results

One run on `bb575b4`, built with `experiments/fleet/tracing`: 6 servers of 4 cores and 10 laptops of 3, each on its own machine, with the three rounds
of `experiments/fleet/README.md`. It had 385 s of load, and was checked after the second round and again after the third. All nodes ended with
the same 136,310 commits, rows and conflicts.

| Promise | Assertions | Violations |
|---|---|---|
| 1. Acknowledged edits are never lost | 2,550,682 | 0 |
| 2. Equal commit sets show equal tables and conflicts | 34,440 | 0 |
| 3. Commits show whole and after their dependencies | 3,410,135 | 0 |
| 4. Deleted rows stay deleted | 54,964 | 0 |
| 5. Overlaps and constraint breaks are listed | 48,083 | 0 |

| Fault or path | Evidence |
|---|---|
| Returns | Three laptops brought 8, 6 and 4 commits of 50,000 rows. |
| A relay dies | server2 was frozen 2 s into the return after relaying 1.5 MB. After the power cut it had none of the laptops' large commits. |
| Power loss | No restart found its previous process. server6 was frozen in a fold, server1 in a spilled commit, laptop8 with 19,078 commits pending, and laptop9 with a staged segment, which it then recovered. |
| `gc` while history arrives | laptop7 pruned 2,961 commits with 22,328 pending. **No sender's `gc` finished while a peer's history was pending**: five servers' had run for 17 s when they lost power, and in the third round the returning laptop reported no pending history. |
| Pauses | The two servers answered nothing for 10.0 and 8.2 s. |
| Partitions | Probes stopped crossing the 22 s partition for 23 s, and each one-way partition for 11 s. |
| Old and empty disks | Both servers logged lost commits, and had caught up at their first answer. |
| Damaged log | laptop3 corrected its flipped bit. laptop4 refused SQL; its repair salvaged 9 commits and reported 1 lost. |
| Damaged tables | server5 could not open its store. A power cut interrupted its repair, and the second one lost nothing. |
| Faulty peers | In the first two rounds, two nodes sent 70 corrupt segments, and receivers refused a segment 100 times. |
| Clock skew | The two laptops wrote commits dated 2024 and 2029. |
| New paths, in the first two rounds | 50 split merges, 628 split segments, 223 commits decoded in parts, 52 lists of ranked keys, 28 staged and 12 rebuilt segments. |

The third round was added because the trace showed that no commit of 70,000 rows had spilled its body. Only damage and the faulty peers' links
logged errors. In the first two rounds, laptops peaked at 671 MB, above their 512 MB, with the checker's scans of 500,000 rows; servers, whose cache
now grows with the machine, peaked at 2,293 MB.

On the same commit, the rolling upgrade from `b727b5d` kept all 22,296 acknowledged edits, and the checker caught all 26 broken builds.
`2-restart-changes-staged-segment` needs a random kill to fall in a staged transfer, and passed in one of its six runs.

The three rounds were repeated on `a028e5e`, after two fixes to reverts and branch merges. All 16 nodes ended with the same 138,954 commits, and promises 1 to 5
had no violation in 2,750,934, 35,409, 3,616,198, 55,206 and 49,256 assertions. Logs and probes confirmed the faults, but again no sender's `gc` finished while a
peer's history was pending. The forward clock skew needed an extra 15 s of load: in the first round, laptop8's restart directly after `stop_node KILL` was refused
with "a node is already serving". Laptops peaked at 770 MB in the three rounds, above their 512 MB.

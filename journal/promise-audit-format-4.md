# The promises of format 4, checked from outside

## Problem

`meshbench fleet` was written with the product. This audit, by a model that wrote neither, takes its rules from the README and the manual, and
shares no code with them. [promise-audit.md](promise-audit.md) has the earlier formats.

```sh
experiments/promise-audit/audit.py bin/meshdb SEED SECONDS   # 180 s reach each fault. Needs Linux, python3-pymysql and the ports 20000 to 20027.
```

## Method

Three servers, two full laptops and two scoped ones run as processes; one of each kind is encrypted. Two PyMySQL clients on each node make about 18 transactions a
second in all, mostly on the same few patients. Other clients merge patients and revert that on any full node, merge and refresh branches, fetch patients, run `gc`,
read snapshots and follow each node's feed. Every request and response is recorded. Each laptop is offline for over a third of the time, and one further fault follows another.

Each transaction also inserts its tag into a shared table, and records the values that it replaced. So every snapshot names its transactions, and a small model
computes what it must show. Comparing only final states would miss a wrong answer that a later sync corrects. The cost is that every commit concerns both scopes.

A passing record is then corrupted in 23 ways, one for each main check, and the run fails unless each is reported under its own promise. All 23 were, in each run.

## Results

Seeds 6 to 13 on `2379fd55` with the fix below: 1,490 s of load on a busy machine, some runs with a subset of the faults. They had 304,985 statements,
26,440 acknowledged transactions, 2,824 snapshots, 356 reverted patient merges and 250 branch merges. The faults were 20 kills of one node, 3 of all,
13 pauses, 16 partitions of a server, 10 restored backups, 10 restored copies, 10 empty disks and 46 damaged files, beside the laptops' absences.
No assertion failed, but for one error that the list lacked.

| Promise | Check | Assertions |
|---|---|---|
| An acknowledged or shown edit survives kills and pauses | Each snapshot has all that its disk had acknowledged or shown before. | 3,167,691 |
| It is never lost network-wide; `mesh_min_replicas`; `repair` names what it loses | It can be absent at the end only if every disk that showed it was replaced, or a repair listed its commit. | 26,446 |
| A restored server catches up before it answers | Its first snapshot has its commits that another server had shown. | 935 |
| Equal commits give equal tables and conflicts | Digests at equal commit sets, and the final rows and conflicts. | 578 |
| No change before its dependencies | Each transaction records what its node had shown before it. | 6,351,873 |
| A commit or branch merge shows whole, and a failed one never | A snapshot has exactly the rows of its transactions. | 10,471,561 |
| A deleted row stays deleted | Also the rows of its cascade, and after `gc`. | 2,268,133 |
| An overlap is a conflict | Each value that nobody replaced is shown or listed, also against a deletion. | 30,152 |
| No foreign key breaks silently | The orphans are exactly the `foreign_key` conflicts. | 852,752 |
| A write shows on the row that its author meant | Each cell has an unreplaced write of that row, each group one write, and each child its parent. | 3,984,105 |
| The revert of a patient merge returns her with all her children | Moved visits, photos and allergies, and cascaded referrals. The three rows above cover later edits. | 393,122 |
| `sum` and `latest` | A total equals its snapshot's differences. No overwritten value shows. Neither has an `update` conflict. | 820,740 |
| Row locks | Two clients read a counter `FOR UPDATE`, wait, and write it. No increment is lost. | 45,515 |
| Generated keys are distinct | `INT` and `BIGINT`, also from branches and restored disks. | 2,277,861 |
| A scoped node has its scope's rows, and loses the others | With transfers and fetches. At the end its digest is also the server's for the scope. | 253,218 |
| A lazy value reads as its bytes, or fails | At the end, every node reads every photo. | 8,829 |
| Node-local rows are atomic with their transaction, and stay local | Also absent from the feed. | 573,601 |
| `AS OF` a commit or a time | It has what preceded that, and nothing later. The model's checks apply to it too. | 2,304,289 |
| The change feed | Each `before` fits the consumer's copy, which ends with the node's tables. It copies again only after 410. | 357,385 |
| Nodes recover, and valid requests succeed | No process exits, each becomes ready, `verify` passes, and each error is on a list. | 321,394 |

230 acknowledged transactions were absent at the end. Three were exactly the commits that two repairs reported as lost. The others were on a disk that the test replaced, mostly while it was
isolated. In seeds 7 and 8, which were inspected, they were at most 9 s old, and no other node had shown one.

## Findings

- [A scoped node with a feed panicked](bugs/scoped-download-panics-beside-local-commit.md) when a download met a commit that awaited its fsync. It is fixed.
- The audit's own errors: it asked for `AS OF` a commit of a replaced disk, read a repair's lost ranges as single IDs, and damaged logs that no start reads. Its list of
  errors lacked those of `mesh_fetch_row` during a cut, and that of a node which learns of lost commits.
- Under `READ COMMITTED`, `FOR UPDATE` of an absent key locks nothing, so one of two inserts gets error 1062. The manual says so.

## Not checked

- Power loss: a kill keeps the page cache. Also full disks, clock skew, slow links, large commits, and two disk faults at once.
- Resolutions, `restore`, `separate`, `unique` and `check` conflicts, schema changes, bundles, imports, accounts, revocation, upgrades and the console.
- Two merges of one patient, and reverts of anything but a patient merge.
- Orphans and `delete` conflicts on a scoped node, except by the final digest; what a scoped node or an encrypted one has on its disk.
- That a listed conflict is necessary, other than a `foreign_key` conflict.
- A photo that cannot be read at the end is excused by any later disk fault of its writer. A commit that `repair` rebuilds incompletely would be reported as a violation; none occurred.

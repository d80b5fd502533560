# Holding a commit set as one position for each path

## The problem

Every process start adds an epoch: 600 laptops make 440,000 a year. Format 3 loaded all records at a start, and expanded a version
vector into a map of all epochs for each handshake, contact report and collection, some under the mutex that every link needs. At five
years (3,100 members, 3,750,000 pruned epochs), `status` on a stopped node took 32 s and 2.3 GB.

## Candidates

Only the first and last were built. The other figures are arithmetic for 3,750,000 epochs.

| Design | Memory | A set | Why not |
|---|---|---|---|
| Format 3: maps | 2.3 GB | a map of all epochs | |
| Cache each expansion | 2.3 GB, and over 60 MB a set | the same | Starts and joins stay as slow |
| Path and position in a sorted array | 75 MB, read at each start | 25 kB | Linear in epochs |
| Path and position inside new epoch IDs | none | 25 kB | Old epochs need the lookup anyway. A clone cannot know that it forks, so a position does not decide membership. It takes random bits from the ID, or widens every stored version. |
| **Path and position on disk** | 3,100 paths, and a cache of at most 30 MB | 25 kB | Chosen |

## The design

- Paths are local to a store, and a commit's location never changes. So a set stays valid while the graph grows, and the protocol still
  speaks of dots. The table of paths is copied on write in pages of 64, so each view has its own.
- A restored disk continues a commit inside a path, and starts a new one. The harder case is the original of a clone: its epoch grows after
  a successor has taken the end of the path. Those later commits get a path of their own, and the few such epochs are listed in memory.
- Collection, confirmations and bundles remove single epochs from a set, which leaves it not causally closed. A set therefore has a map of
  exceptions beside its positions, which kept the meaning of every caller.
- A lookup can now fail. An error result for `Covers` would have reached into every merge rule. Instead the graph counts failures, and each
  write, export, bundle and protocol step checks that none occurred while it ran.
- A state sync locates its epochs before it takes the write lock, and ingests them as tables. If a local commit takes the same path
  meanwhile, the join is repeated.
- `causal.Records`, the old expansion, remains for repair. It is also the reference of `commit_set_test.go`, on random forked histories.

### Twelve bytes and the hash

An ID takes 8 bytes and a length about 1.4, which leaves 2 of the 16 of a hash. That hash is used only if a cloned process later extends
a pruned epoch, or a commit arrives again. Tips keep all of it, and so does each node that had the commits. A node that got the epoch already
pruned misses a different history once in 65,536 times.

A second attempt looked for exact detection within those 12 bytes, and built nothing:

| Option | Why not |
|---|---|
| All 16 bytes | 25.5 bytes for each epoch, or 52 MB more in a first copy at five years. |
| One hash or Merkle root for each run | The clone has only a prefix of the run, so it cannot supply the rest of a proof. To refuse a wrong hash of any epoch with an error of 2^-k, a node needs k bits for each. |
| Fetch the whole hash when an extension arrives | Every node that had it can be gone, and the clone's commits would then never sync. While one remains, it refuses the extension itself, which the test of that clone now asserts. |
| Derive half of the next epoch's ID from the hash | 48 bits, for new epochs only. Two restores of one backup would then share an ID once in 2^32, and restores are far more common than clones of a running process. |

[Format 5 sends 8 bytes](bugs/pruned-epoch-compared-by-16-bits.md). No script can show the miss: it needs a cloned process, and about 65,536 tries. `TestPrunedEpochOfAClonedDiskContinuesOnlyWithItsOwnHistory` forges the hash instead.

The commit set digest was the XOR of all those hashes. I tried to keep its value by sending one XOR for each run. That fails when two nodes
got different forks of one path as runs: neither can compute the XOR of their common part. The digest now covers the tips' whole hashes and the
other epochs' first two bytes, so its value changes with the upgrade.

## Each change's gain

One run each on a shared machine with a load of 40 to 100, so times can be off by a factor of two.

| Change | Case | Before | After |
|---|---|---|---|
| Paths on disk | 440,000 epochs: laptop's start, s; MB | 2.2; 273 | 0.07; 75 |
| | Sync of one commit, s; longest local commit, ms | 1.6; 282 | 0.05; 16 |
| | Idle `gc`, s; longest local commit, ms | 1.0; 482 | under 0.01; 10 |
| | 3,750,000 epochs that format 3 wrote: `status`, s; MB | 32; 2,295 | 0.14; 116 |
| Runs, and no expired epochs in Ancestry or Announcement | 440,000: first copy, MB down; up | 20.9; 7.5 | 4.9; 0.03 |
| The lengths' high bits in a column | Five years: first copy, MB | 47.2 | 46.6 |
| A segment's ranges decoded once | `gc` of 12,000 epochs of one batch, s | 21 | 0.5 (36,000: 1.0) |
| A mark for an untrimmed log | Idle `gc` with 108,000 retained epochs, s | 0.48 | under 0.01 |
| Stored baselines | Five years: empty sync after restarts, kB | 116 | 4.6 |
| A stored count for each contact | `members`, ms | 19 | 5 |
| Stored result of the signature checks | Laptop's start, CPU s | 0.58 | 0.14 |
| Tips kept in order (quiet, three runs) | Sync of one commit, ms | 15.6 to 19.1 | 14.9 to 15.7 |

Reading the four kinds of membership settings in parallel came last. A profile showed 11 ms there; its gain was not measured.

With 3,200 real members that all joined through one server, that server takes 172 MB after a start and `members` 0.04 s, against 299 MB and
1.0 s recorded for format 3. Its live heap was 9 MB at 1,280 members and 12 MB at 2,560. A row that they all wrote has a history of 1.6 MB
instead of 198, because only the newest version has a long vector.

The upgrade of 3,750,000 epochs took 21 s and 1.2 GB, once. A return at scale 0.05 took the laptop 0.44 to 0.49 CPU s before and 0.41 to 0.53 after.

## Against a new cluster

`aging.FiveYears`, a laptop on a quiet machine with 32 cores. Medians of each of three runs. The targets were twice the time, and 50 MB more.

| | New | Five years | |
|---|---|---|---|
| Start, ms | 67 | 129 to 149 | **missed**, at 2.2 times |
| Sync of one commit, ms | 7.5 to 8.8 | 14.9 to 15.7 | |
| Idle `gc`, ms | 2.8 to 3.3 | 4.0 to 4.3 | |
| `status`, ms | 1.9 to 2.3 | 1.7 to 2.1 | |
| `/metrics`, ms | 2.7 to 3.3 | 6.7 to 7.1 | **missed**: 2,560 series of members |
| Longest local commit meanwhile, ms | 5 to 7 | 5 to 7 | |
| MB after the start | 73 | 101 | |
| MB after 11 syncs and scrapes | 83 | 142 to 144 | **missed** |

What remains is due to members: 3,100 members with one epoch each need about as long to start, and as much memory. A pruned epoch adds 11.5 bytes to a first copy.

## Wrong guesses

- I expected the epochs to be the whole start. Without them, it still took 0.6 s, to check 8,660 signatures.
- The join first verified a snapshot's commits against the local graph alone, and refused those that depend on a run.
- A vector of the last Summary is a poor baseline: that of a node which has just joined is empty.

## Open

- If announcements are in flight when a link ends, the baselines of its end differ, and the next handshake uses those of its start. That is about
  18 bytes for each member that has written since, or 11 kB each way for 600. Set reconciliation would need no stored state, but about 75 bytes for each change.
- Contacts' vectors are out of memory, but on disk they are still members times contacts: 106 MiB on that one server, against 52.
- A first copy of five years peaks at about 500 MB on each side, because the manifest is one frame.
- A collection that prunes much compacts the keys of the log, between which the epochs lie. That took 2.6 to 7.8 s.
- `repair` still loads every record.

# What a bulk resolution may decide

## Problem

A model that tested the console made 30 conflicts, stayed on page 1, and synced a third value for a row of page 2. "Select all 30" discarded it.
A listing stored a hash for each conflict that it had *counted*, and each later listing, poll or dry run renewed all of them. The console always makes a dry run,
so the check never applied to another page. The hashes also made a page cost a scan of all conflicts, and 8 bytes of a synced write for each.

## Options

| Rule | Why not |
|---|---|
| The client sends the commit set of its page | Reloading page 1 gives a new set, so reading page 2, going back and selecting all still discards the value. SQL has no place for it. |
| One commit set for an account, from its first listing until a bulk resolution succeeds | If a refusal keeps it, 100,000 conflicts that arrive later can never be resolved in bulk. If a refusal renews it, the second try discards the value. |
| Keep the hashes, and never renew a counted one | Right, but a page stays at 0.8 s with 1,000,000 conflicts. |
| **Keep the commit sets of the listings, and derive which first counted a conflict** | Chosen. |

The first three were rejected by these arguments, and not built.

## Rule

Each conflict is compared with the commit set at which it was last shown. If it never was, it is compared with the first listing at which it was open. That is found by
rewinding its row, which only a conflict with later commits needs. So counting accepts a *new* conflict, and only showing accepts a *changed* one.
The node applies this to SQL, the API, the command line and the console alike.

A refusal for each changed conflict would take one round trip each, so `--skip-changed` leaves them open; the console always sends it, and they are then on page 1.
The console's polls used to count as listings although nobody sees their results. They now send `poll`.

**Limits.** An account keeps 16 commit sets. The first to go are those that found no more conflicts than their predecessor, so 40 reloads lose nothing in
`TestBulkResolutionRefusesALaterVersionOfAnUnshownConflict`. Shown conflicts still take 8 bytes each.

**Wrong default.** A conflict whose past was unknown first passed for new. A model that tested it replaced a counted version, ran `gc`, reloaded, and lost the new version.
Now a conflict is new only if the node can prove it: the listing showed every open conflict, or the rewound row had none. That proof fails in three cases.

| Case | The conflict is compared with |
|---|---|
| A later commit of the row is pruned, or its history is pending | The earlier listing |
| The columns of a `foreign_key` or `unique` conflict were written again, and were not NULL | The earlier listing |
| It arose where the limit removed a commit set | The set before that, and the versions that every listing of it must have had |

The cost is needless refusals: after a listing of one page, conflicts that a state sync brings must be shown before a bulk resolution decides them.

## Memory

A row's draft takes about 3 kB, so 1,000,000 conflicts were refused at 1,317 MB. They are now drafted 18,432 at a time, and only the operations remain:
`resolve --all keep` takes 17.5 to 19.8 s and 732 to 741 MB (three runs, 6 cores of a shared machine, one commit). In a profile of its first 12 s, the check above took 6.
Batches that load a row which another writes are drafted again together.

**Wrong guess.** That test of independence does not hold for `restore`. With batches of one conflict, three scenarios failed: one batch restored a visit, and another its doctor,
without loading the deleted visit, whose reference stayed NULL. Joining all batches after a refusal did not help, because two of the three were not refused. A restore in tables with
foreign keys is therefore one batch, with the old limit. With that, the tests of `history`, `sql/engine` and `testing/sim` pass with batches of one.

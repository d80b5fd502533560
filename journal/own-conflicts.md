# Application users, and one's own conflicts

A tester, a model, had to page through 150 pages to find one account's 20 conflicts among 3,000. An application that shares one account could not tell its users apart at all.

## Where the user is stored

A header's author is the account, then a zero byte and the user. A commit without a user keeps its bytes and its hash, and the segment's dictionary and prediction of authors
cover the pair. Whatever copies a header (sync, bundles, backfill, repair) carries the user unchanged. A field of its own would have needed a series in each segment and a
second canonical encoding; it was not built. A block's summary has one term for the account and one for the user, so either can be searched alone.

`author=` does not match a user. Anybody can set any user, and could otherwise pass for an account.

## Finding conflicts by author

Versions name commits, and only the log has their authors. A stored index by author would cost a write for each version of each conflict in every merge, which is the main job,
and a state sync brings rows before their authors. So the filter reads each open conflict's row, in parallel batches, and decodes each block of the log at most once.
For the same reason the authors are in `mesh_conflict_authors`: `mesh_conflicts` must be equal on nodes that have pruned different commits.

Seconds for one user's 20 conflicts, on a node with 8 of 32 cores under a load average of about 30. The 3,000 come from 6,000 commits. Three runs each, and one of the resolution:

| Open conflicts | HTTP, `user` | HTTP, `node` | HTTP, `search` | Command | SQL by command | `mesh_resolve_own` |
|---|---|---|---|---|---|---|
| 3,000 | 0.09–0.13 | 0.04–0.06 | 0.02–0.07 | 0.14–0.18 | 0.14–0.16 | 0.11 |
| 1,002,980 | 2.2–2.7 | 2.0–2.1 | 2.1–2.2 | 2.0–2.2 | 2.1–2.2 | 2.1 |

In `BenchmarkAuthorFilter`, reading the row is about a third of building a conflict's detail. Taking the commits from the row would save the rest, but would be a second definition of
which commits a conflict holds. It was not built. The console now polls for at most a tenth of the time, so that an open page cannot keep such a node busy.

## Listing all conflicts

The first guess was the JSON of the details. The profile showed a regular expression instead, which looked for conflict IDs in each returned value: 4.2 of the connection's 5.5 s.
A loop over the bytes took `SELECT * FROM mesh_conflicts` of 100,000 (`BenchmarkConflictQueries`, alternating) from 2.21, 1.73 and 3.03 s to 1.02, 0.71 and 1.40 s.
A lookup by ID also read the log for commits that SQL does not show, and no longer does; that was not timed alone.

## Unknown authors

A pruned commit has no author, so "mine" could silently omit a conflict. A listing counts those that it cannot attribute. A backfill can then make a filter select more without any new commit,
which the check for [later versions](bulk-resolution.md) cannot see. Such a listing first recorded its count, and a bulk resolution of more was refused. That missed SQL, which has no filter to record, and a resolution with a narrower filter than its listing.

A listing now records the log's positions that were reserved for pending history: two numbers for each gap, where its ranges could take a megabyte. The resolution repeats its filter without the
entries that have arrived there, and is refused if that selects fewer. Refusing after any backfill would be simpler, but would refuse every request while one runs. The first entry after a filled gap counts as
part of it, because sealing can have combined them; that costs at most one more listing.

## The privilege

Checking the selected conflicts is not enough: deleting a row decides the conflicts of its other columns and of its children, and accepting a drop decides everybody's. The closed conflicts of a
preview would tell, but finding them scans all open ones. The check instead looks up the conflicts of each drafted row. The other half of a duplicate must be allowed to close, or no duplicate could be resolved.

## The console

Holding a reload only under a hovering pointer would not help on a phone, so a page with cards never reloads by itself. Mirrored duplicates are joined in the browser, which keeps the counts and offsets
of the API; a pair that a page boundary divides is on both pages.

Failed logins were counted by address. Counting only by account would let one address try a password on every account, so an address keeps a limit of ten times an account's.

## A cheaper detail

The filter still builds each conflict's detail, so that one definition says which commits it holds, but for an update conflict it now formats no key or value.
`BenchmarkAuthorFilter/User/1000000`, alternating, on 8 cores under a load average above 100:

| Version | CPU seconds in the readers | Wall seconds | Allocations |
|---|---|---|---|
| Whole detail | 8.2, 7.5, 7.6 | 4.0, 4.4, 4.5 | 23.1 million |
| Commits only | 5.0, 5.0, 4.8 | 3.6, 3.5, 3.1 | 9.1 million |

It is still linear. Starting from the author's commits in the log would not be, but could not count the conflicts whose authors are pruned.

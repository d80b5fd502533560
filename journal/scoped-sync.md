# How a scoped node syncs

## Problem

A full laptop downloads every clinic's edits. A scoped one must get only its rows, on links of 200 to 600 ms, at a cost that does not follow the
cluster's members or epochs. Its commits name the server's heads as parents, so they are stuck if that server loses them.

Virtual times come from `internal/sync/scopelink`'s tests, which run real stores on a simulated link and omit the TCP and TLS handshakes. Other times are of real processes on a shared
32-core machine with a load of 13 to 45, and one table of 600,000 rows, half of them in the scope.

## One state machine, not two

A second protocol would have needed its own credit, liveness, resumption, abbreviated segments and batching of 30 uploads into one merge. So a scoped link is a
mode of `replication.Link`. The risk is that a full node's message reaches a scoped peer. One function, `isAllowed`, is applied on sending and on receiving, and refuses a new message type by default.

A full link needs Hello, Summary, AncestryQuery and Finish before and after its data. A scoped node knows what the server lacks, its tail, so it sends its whole side at once and does not wait for Close.

| Case | Result |
|---|---|
| 100 commits each way, 600 ms | 1.21 s virtual, which is two round trips; 9.4 kB |
| The same with TLS and the process's start, while another scope got 10,000 edits | 0.07 to 0.10 s; 14.0 to 15.6 kB |
| With 3,100 members and 3,750,000 epochs | 0.11 to 0.15 s; 15.2 kB, and 18.3 kB after an invitation |
| First copy of 300,000 rows; with those members | 3.98 MB; 4.33 MB |
| 1.07 MB each way at 256 kbit/s and 600 ms | 36.0 s virtual; one direction's bytes take 33.5 s |
| That download, cut at three quarters, with or without a restart of either side | 1.09 to 1.10 MB in all |
| 50,000 edits up and 25,000 down | 0.8 to 1.1 s; 0.78 MB up and 0.37 MB down |

Both sides keep a transfer in a file without fsync, so a restarted server continues it by offset. A checksum decides whether a file is used.

## Sealed copies

A download carries, encrypted, the commits that no other server has confirmed. With sealing switched off, 17 of 30 random histories of
`TestScopedEditsOutlastTheLossOfAnyServer` fail. With it, 300 of 300 pass.

| Decision | Alternative | Reason |
|---|---|---|
| The copies of a laptop are one stream with one summary | A descriptor for each copy | An isolated server adds a copy each second, and each request would list them all. |
| A new key whenever a confirmation is withdrawn, a server changes or the process restarts; the next download then replaces the copies | Invalidate the cursor | That would resend the whole scope, whose rows are still right. |
| Seal at once if the server sends at most 8 KiB | Always wait for a confirmation | The laptop adds its own commits, so a daily sync needs no round trip between servers. |
| The row form on a slow link | Only the commit form | For 1.02 MB of unconfirmed rows of the scope, 1.08 MB cross instead of 2.10. |
| The commit form on a fast link | Always the row form | Commits that survive as rows cannot be reverted. |
| A confirmation cancels the rest of a copy | Finish it | After an import of 3 MB into another scope that was confirmed 10 s later, 0.38 MB crossed. Resumption would have kept the laptop on the obsolete copy. |

The row form reuses the download's records, some of which lack versions that the scope may not read. Joining such a record removes those versions on the server. The copy
therefore has every changed record that the download has only in part, and the server skips the download's unchanged ones.

## Laptops that return together

`meshdb sync` ends with a download that includes the laptop's upload, and so every upload that was merged before. With 8 laptops of 50,000 edits, 64% of the server's processor time went into encoding nearly equal downloads.

| Change | Server CPU | Slowest laptop | Bytes down |
|---|---|---|---|
| None | 23.2, 23.6 s | 5.9, 6.1 s | 6.2 MB |
| One view and encoding for concurrent requests | 10.7 s | 7.2 s | 6.5 MB |
| Also one listing of the changes, which had run in series | 7.6, 7.0 s | 3.4, 3.3 s | 6.4 MB |

The first and last rows alternated; the middle one is a single earlier run. A shared download cannot omit a laptop's own rows, so it is used only if those add at most an eighth.
A lasting link also postpones a download for up to 8 s while a bulk merge runs. That gain was not measured.

## Accounts

A server could have sent the folded accounts of a scope. Then any full node or laptop could have invented an account on another laptop. Laptops therefore get the administrators' signed records, and each
user's credentials have a record of their own. An administrator splits older records once a scope names its accounts.

## What failed

- A flag bit in the certificate would have read as a high generation in a release without scopes, which would accept the node as a full one. A suffix of the name makes it refuse the chain.
- The server first reported the heads of a laptop's last base as lost commits. The laptop's graph cannot hold those, so it never became ready. It now gets only its own commits, and a flag.
- A restored laptop waited to catch up on every link that had reported the loss, but downloads on one.
- Between laptops, the check of a segment's dependencies refused parents in the base.
- A laptop without `--peer` dialled a random server, and got a whole copy after each explicit sync with another. It now prefers the server of its last download.
- A run of 7 processes with 88 kills lost none of 5,884 acknowledged inserts, but left one laptop without downloads. It had inherited "isolated" from another laptop, and their
  cursors were of different server processes.

## Open

- Sealed copies are dropped all at once, or replaced when most of their commits are replicated.
- The row form resends rows that only the laptop wrote, so the commit form usually wins after a large upload.

## A server that lacks the base

A laptop cannot sync with a server that lacks confirmed commits of its base, and no rule can remove that. Its own commits follow those, so applying them first would show a change before its cause. Installing that server's
rows would return rows that the laptop has seen deleted. The laptop could only supply the commits by carrying every scope's history, which is what a scope avoids. It carries those that a single loss can destroy.
The 3 days of uploading only to a substitute follow from this: a download there would close the way back to the isolated server. `meshdb sync` chooses otherwise.

# A scope's download as shared parts

## Problem

Thirty scoped laptops return with 50,000 operations each. After their wait, each needs the other 29's edits: 840,000 records, 35 MB. At 1020813e the pass, the listing, the encoding, the transfer and the install
ran one after another, and the whole sync took 55 to 58 s. The limit is 11 to 14 s: the link needs 8.8 s, and 30 installs of 8 CPU s need 12 s on 20 cores.

Laptops shared a download only if they asked within 10 s, for one view. With one laptop every 2 s, nearly each return caused another encoding: 5,700,000 records, 226 CPU s, and a median sync of 12.3 s.
The server also kept a whole file for each member for a day: 12 joins of 1.1 MB left 13.7 MB.

Figures are from `meshbench target` with 3,000,000 rows and the full-size clinic. The 32-core machine had a load of 25 to 400 from other jobs, so a time is good to a factor of about 1.5, and CPU seconds to about 20%.

## Options

| Option | Result |
|---|---|
| **Parts that the laptop merges** | Chosen. Encoding each of 30 passes once took 8.8 CPU s in a prototype, and 13% more bytes. |
| Installing each part by itself | 18.6 CPU s on the laptop against 7.8, and a cut would leave a base that no request asked for |
| A cache of frames, with a list of keys for each request | It needs no new format, and sends no evicted row. But each request lists all of its changes, about 1 CPU s for 1,200,000, and one new key invalidates a frame. Not built. |
| Relaying the colleagues' uploads, with corrections | The same 35 MB, but 17.6 CPU s against 7.8 and 349 MB against 244. The pass remains. One audit trigger means disclosure or no relay, since hash chains forbid filtering. |
| Laptops trading chunks | Over modelled links, 0.4 s against 8.3 behind a switch. Behind one access point each chunk crosses the channel twice, and the time doubles. |
| A rateless IBLT in place of kept hashes | 3.6 kB against 700 for 100 changes, but 17 MB against 0.4 for thirty returns. It helps only small differences. |

The prototypes of the last four ran offline, on 1020813e.

## Decisions

**A part is encoded when a request needs it, not by each pass.** A single laptop's return must not get its own 50,000 rows back, and a background pass has no reader. So the uploader gets a private part with omissions,
and the next laptop causes the shared one. A download with shared parts omits nothing, because an omitted record could be in an earlier part, whose older version would then win.

**One rule decides on sharing.** The old code had separate tests for own rows, older cursors and whole copies, each over the full list. Parts add a fourth waste, a row that is rewritten in each of them.
All four are now one estimate from a sample of one key in 64: shared parts may add a third. The sample of a streamed part covers only its first tables, which is enough for the share of own rows. It is not enough for a whole copy, whose first table is mostly known, so that is listed completely.

**The laptop merges frames without shared state.** Frames of different parts have unrelated bounds. Decoded records take about 1 kB each, so holding 30 decoded frames was out of the question. A fold step instead decodes again the frames
that straddle its bounds, and a step ends only once it has twice as much of others. With one part that is the old code path.

**Tables follow the pass, parents first,** so the first frame leaves before the children are decided. A step then cannot span two tables, whose table files could interleave. Small downloads keep the order by ID, and so few files.

**The early install holds no lock.** The prototype held the merge lock while it waited for chunks, so a cut link blocked merges. `Store.PrepareChange` already served the state sync. The price is that one local commit discards the work.
Only downloads of 65,536 records start early: in the prototype, streaming the first downloads split the uploads into two merges in eight of eight runs.

**A sent file links its parts.** The file system then counts the references, and a restart needs no index of parts. A part has no format of its own; the sent file has its frames' positions and checksums.

**Without background work, the reader encodes.** The simulator thereby reaches incomplete parts, and stays deterministic.

**A shared part can carry a row that has left the scope,** for at most 10 minutes. The laptop was entitled to it then, and never stores it. Dropping each part with an evicted key would end all sharing where 2% of patients move.

## An install needs no upload

A download that evicted a row which the tail had moved failed with `ErrUploadFirst`. Behind a server that has no uplink, that would stop a laptop for the whole outage. Such a row now gets the verdict "outside" until a base has the commit.
The omitted checksum ignores that verdict, since an omitted record has none on the server.

That allowed downloads during a long upload. They still wait 5 s for it once: each install reads the whole tail, and a return of 30 laptops should not repeat that each second.

## Failover

| Cause | Change |
|---|---|
| Each laptop hashed its own name to choose a substitute | The scope's name decides, and the first two servers keep its index |
| Each laptop got kept hashes, for 11 CPU s | A laptop that lacks three quarters of the records gets the shared whole copy |
| The row form was exported twice for each laptop: to measure it, and to send it | It is kept in memory for each view and set of parts. It replaces a laptop's small earlier copies, which would make each one differ. |
| Each process had its own sealing key | It is stored while the replicated set is constant. Storing it with each confirmation would cost a daily sync an fsync of 3,100 tips. |
| A laptop stored a copy with an fsync for each MiB: 16 s on a busy disk | One fsync |

## Results

Each figure is one run whose oracle passed. The later rows also have the new index and the faster merge, so only the first step is this change's own gain.

| Thirty laptops together | Load | Wait | Whole sync | Server CPU s | Server writes | A laptop's CPU s; peak |
|---|---|---|---|---|---|---|
| 1020813e | 190 | 11.4 s | 70.4 s | 142 | 1,771 MB | 15 to 21; 254 to 272 MB |
| Parts, sent and installed while they are encoded | 380 | 12.2 s | 61.6 s | 117 | 643 MB | 13 to 17; 241 to 267 MB |
| Also the new index, streamed by table | 50 to 280 | 7.5 s | 31.3 s | 67 | 669 MB | 15; 274 to 313 MB |
| Also a smaller install, and a faster merge; no profiler | 25 | 4.8 s | **23.5 s** | **60** | 763 MB | 8 to 13; 242 to 272 MB |

The limit is the wait plus 12 s. In the last run, half of the syncs had returned after 21.2 s, 90% after 22.9 and the last after 23.5; all had the same download, and 30 shared 20 cores.
Up to the 90%, laptops computed for 70% of the time, were on the network for 3%, and waited for 27%: half before their uploads were confirmed, half afterwards. The server computed for 98%. Its cores and the laptops' are both full, so both need less work.

| Other cases | 1020813e | Now |
|---|---|---|
| One laptop every 2 s: median and longest sync; server CPU s | 12.3 and 18.9 s; 226 | 5.6 and 8.6 s; 187, and 151 with the third row's build |
| Of those 151 CPU s | | Compactions 39, live edits 28, encoding 15, opening exports 5 |
| Their laptops' peak | | 220 to 305 MB; it grows with the number of parts |
| A destroyed server: whole sync; substitute's CPU s; more bytes | 296 s; 1,036; 93% (full size) | 74 s; 115; 31%, with a stalled disk, one fsync for each MiB, and format 2 forced on an unfinalized cluster |
| 50,000 inserts; updates, of rows with 4 kB notes: the laptop's peak | | 379 to 411; 279 MB. With the tail's bodies on disk and a smaller block cache: 264 to 292; 183 MB |

The cause of the staggered case's 36 more CPU seconds is not known: that run had a timeline and no profile.

## What failed

- The first version of the rule hid each row that the old refusal had matched, also one that the new base shows and whose presence the tail has rewritten. A refusal could be too wide; hiding left its children without a parent (scoped servers, seed 2000003).
  Exempting only the shown rows was too narrow: a revert of a deletion that the base holds was hidden on its author, and shown on a node that got it after the base (seed 7101). Now no row is hidden whose presence the base holds.
- An empty but non-nil list of verdicts encodes differently from none. `verify` found the stale index entries.
- `ClaimResources` alone did not lower the laptop's peak in a live run. The pending index changes did: 186 MB offline with 37 MiB of them, 151 with 14, and 150 with 7, at equal CPU time.
- Trusting the verdicts for changed *parents* too would save another 0.8 CPU s, and is wrong: the old tail can have closed the conflict of a child that the download does not have.
- Predicting the known records of the whole sample took the scope's lock for 0.3 to 1.3 s for each laptop after a failover. A request now compares about 2,048 keys.

## Open

- The bytes are unchanged, 36 MB. In the encoder alone, omitting held values gave 32.0 MB, parents as ranks 29.1, and both 27.5; the floor is about 24. Both depend on what the laptop holds, which a shared part must not,
  except for ranks among the parents *in the same part*. The order of the tables now allows that.
- The install is the limit: about 8 CPU s, of which decoding is 1.7, editing the rows 3.1, sorting and writing index changes 0.9, and constraints 1.2.
- A laptop's peak still exceeds 256 MB. The install alone takes 151 MB in a new process; the rest is what the serving node held before.
- An install still reads the whole tail, so its time follows that.
- Nothing passes a download that is under way, because a base is installed whole.
- A view that only one download has, as with staggered returns at an isolated server, builds its own row form.

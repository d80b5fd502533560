# Timing and checking scoped laptops

A scoped laptop's wait should follow its own clinic's changes. `meshbench target` now has scoped laptops, and its oracle derives their rows and
conflicts from the workload's files. It agreed with every node in every run below, without a change to the database.

All runs used `--cores 0` with `GOMAXPROCS=6`, on 32 cores whose load average was between 20 and 100. Bytes repeat well, and times do not.
[The full size](#the-full-size) was run later, with pinned cores.

## One laptop

3,000,000 rows in 10 clinics, 3,100 members and 375,000 epochs. The scope has 301,000 rows. The laptop brings 50,000 operations, and has missed 25,000 of its
scope and 225,000 of others. Each figure is one run.

| Case | Goal | First runs | After the first two changes below |
|---|---|---|---|
| Bytes down | 1.5 MB | 1.21 MB | 1.24 MB |
| Local network | | 4.9 s, 6.6 s | 1.8 s, 4.4 s |
| With a cold cache | 1 s | 4.9 s | 3.4 s; first exchange 2.0 s |
| 2 Mbit/s | 10 s | 10.7 s | 8.3 s; first exchange 6.9 s |
| 256 kbit/s down and 64 up | 240 s | 224 s | Not repeated |
| Daily sync | 0.3 s, 30 kB | 0.11 s, 17 kB | Not repeated |
| Killed server | 5 s and 10% of the bytes more | 8.9 s, 0.4% | 3.2 s, 0.4% |
| Destroyed server | 10% of the bytes more | 9.6 s, 473% | 8.1 s, 37% |
| The laptop's peak memory in a return | 256 MB | 209 to 254 MB | 239 to 259 MB |

The narrow uplink carried 1.68 MB where the others carry 1.29. The cause was not examined. The server's acknowledgements had a p99 of 8 to 66 ms in most runs without
a kill, and 375 ms in one, against a goal of 20.

## Ten times the rest

The scope has about 62,000 rows and 5,000 missed operations, and the laptop brings 10,000. Three alternating runs:

| Rows; missed operations | Bytes down | Seconds | The server's CPU seconds |
|---|---|---|---|
| 300,000; 25,000 | 334 to 335 kB | 0.35, 0.44, 0.48 | 0.8, 1.0, 1.2 |
| 3,000,000; 250,000 | 356 to 359 kB | 0.52, 0.51, 0.61 | 1.7, 1.5, 1.7 |

Bytes grow by 7%, within the goal of 10%. The median time grows by 18%, which misses it. Besides [the scattered blocks](scope-index.md), the freshly started server
loads its resident rows during the first merge, which is a fifth of its profile at 3,000,000 rows.

## Thirty laptops

On the smaller of those databases, 30 laptops each bring 10,000 operations. The slowest sync took 17 s, and each laptop downloaded 6.7 MB, which looked like a fault.
It is the second download: a sync returns once the laptop shows the server's result of its own edits, and by then the server has merged those of the other 29.
So the benchmark also reports the **first exchange**, after which each laptop's commits are confirmed and one download is installed. That is read from `status`, and the oracle
checks only the end. It took 1.5 to 2.4 s. Acknowledgements had a p99 of 53 to 132 ms. Before the second change below, a kill added 15 s and 0.2% of the bytes, and a destroyed server 2 s and 19%.

## Changes

| Change | Gain by itself |
|---|---|
| The benchmark waits 1.5 s after the server's start. It had timed the pass over the whole scope that followed each start by 1 s. This corrects the measurement, not the database; the index has since been made to survive a restart. | 4.9 to 1.8 s, and 20.7 to 4.4 CPU s on the server |
| [Another server omits the records that the laptop has](scope-index.md#another-server) | 397% more bytes to 28, 42 and 42%, on the smaller database |
| A request takes a shared download without listing the changes. Each laptop's first download gives it another cursor, so each had listed all changes under the scope's lock, and then discarded the list. | Listing: 7.4 CPU s to 0.4, 0.9 and 1.2. Thirty laptops: 14.8, 15.6 and 19.0 s to 9.8, 10.0, 11.8, 11.9 and 14.4 s |

What remains in that profile is mostly the encoding of one download for each batch of merged uploads, 3 to 7 CPU s.

## The full size

`meshbench target`: 30,000,000 rows, 3,100 members and 3,750,000 epochs. The fixture took 17 minutes and 18 GB. The servers had 4 cores each, on a machine with a load
average of 2 to 18. Each figure is one run. The oracle confirmed only the first, because its check takes 5 minutes; the others compared the number of conflicts.

| One laptop | Sync, s | First exchange, s | The server's CPU s; MB read | The laptop's peak MB |
|---|---|---|---|---|
| Warm page cache | 1.7 | 0.9 | 6.9; 6 | 281 |
| Cold | 4.7 | 2.9 | 8.7; 2,439 | 269 |

It downloads 1.06 MB. Over half of the server's time is Pebble's seeks, since nearly every row is in a block of its own.

**Thirty laptops took 79 s, against a goal of 6.** Their 1,500,000 operations change 844,000 records of one scope, and each laptop's second download has them all: 35 MB.

| Change, each on top of the last | Sync, s | First exchange, s | The server's CPU s | Acknowledgement p99, ms |
|---|---|---|---|---|
| None, with a cold page cache | 79 | 18.6 | 188 | 83 |
| The second download waits for the merges of the scope's other uploads; cold | 90 | 24.0 | 218 | 83 |
| A pass reads a table's conflicts once, and seeks less for children; warm from here on | 72 | 16.5 | 178 | 52 |
| A shared download does not expire while it is encoded | 75 | 14.7 | 196 | 46 |
| Sharing accepts a cursor of an earlier process, and a slightly older one | 56 | 9.4 | 119 | 38 |

The first and third changes came from reading a profile, and both guesses were wrong: all uploads already merge in one job, and the expiry was not what prevented sharing. The first was removed again. The third
stays, because an encoding had taken 13 s. The second took deciding from 34 to 24 CPU s in the profile.

A timeline of the calls showed the causes. No download had been shared by laptops whose cursor preceded the server's start, as it often will after three weeks.
And the second download was encoded four times, because the first laptop to ask did not have the oldest cursor.

What remains is serial: the merge 9 s, the pass 18, listing 1, encoding 6, the transfer 8 and the install 12. The transfer is 1,044 MB at 1 Gbit/s, so **8.4 s is a floor
for a sync that shows the server's result of its own edits**. The goal counts only the first exchange. Two ways to return after it were considered and not built:

| Option | Drawback |
|---|---|
| Skip a second download that is mostly others' edits | The laptop would not show a conflict between its edit and an outside row, which a finished sync promises. |
| Export the first download's commits plus that laptop's tail | A fold and a pass for each laptop, about 3 CPU s each |

## The wait, and the end of a sync

The goals are for the **wait**: until a laptop and its server each durably show what the other held at link-up. `meshdb sync` promises more, the server's result of the laptop's own edits, and programs rely on that.
It does not chase later edits: its second request accepts any shared view that has its commits. So the command stays as it is, and the benchmark reports both times.

The first exchange was read from the laptop's status alone, which says nothing after the confirming server is destroyed. The wait also requires that the surviving server lists the laptop's last commit.
A fault had come half-way through the sync, which is after the wait; it now comes half-way through the wait.

## A server's lookups

The machine's load average was 100 to 220 for these runs, so only CPU time, memory and bytes are compared. The oracle did not check them. Both block sizes were measured on rewritten, fully compacted copies of one fixture.

| Change, each on top of the last | One laptop: the server's CPU s; peak MB | Thirty, until the wait ends: its CPU s; the linked server's |
|---|---|---|
| None | 5.8, 6.4, 6.7; 1,290 | 35.1, with 1.7 GB read from disk; 24.4 |
| [Blocks of 4 KiB](table-layout.md#blocks-of-4-kib-on-servers) | 4.8, 5.7; 900 | 29.8; 22.8 |
| Filters from a distance of 8 keys instead of 32 | 5.2, 5.5; 870 | Not comparable: a cold page cache |
| A merge in steps uses filters, and a task counts only its own lookups | 4.4, 4.5; 890 | 26.8; 15.1 |

The third row gained nothing, and the profile showed why: a merge in steps never passed its number of keys, so it always took the cursor for dense keys, and read a block for each new key too.
The same reading found that each task of 1,024 keys was charged with the lookups of the whole table. That made tables [resident](resident-rows.md) far too early, for 7 to 16 CPU s in a run of 30 laptops, just before
the ingestion dropped them again. About 4 s of the last figure are the 300 edits a second, during a wait that the load had stretched to 24 s.

| Other change | Gain by itself |
|---|---|
| A pass after overflowing marks takes the keys of the scope's own nodes from the log, whatever their number | It no longer scans all tables for markers, which was 24.5 of 154 CPU s in the profile of 30 laptops' syncs |
| A scoped laptop's heap grows by 24 MB between collections, not 64. Its live heap is at most 35 MB in a return. | A peak of 280 MB became 227 to 238, for 1.3 to 1.5 CPU s either way |
| A server with `--cache-mib` gets a server's headroom. It had a laptop's, so every earlier figure of this file has too many collections. | Not measured alone |
| A scope's digest first scans the tables with children for members, instead of looking up each row's ancestors | 16.7 to 9.1 CPU s at 900,000 rows, one run each |

**A cold return reads 2.6 GB at either block size**, against our guess of a quarter. The keys are about 50 kB apart, which Pebble takes for a sequential read, so it reads ahead through half the database.
Without that, the same work is about 110,000 random reads from 3 workers. Reaching 1 s would take a queue of 30 or more reads, or rows stored in the order of their scopes. Neither was built.

Not built either: a pass searches the owner key's indexes for the children of each new parent, for 10 CPU s after 30 uploads. Those children are nearly always in the uploads, but we could not prove it for a dropped constraint.

## What the checked runs showed

docs/reference/performance.md has their figures. No case gave a wrong answer. The runs of one laptop that took over 4 s shared their cores with another case's 30 installs.

| Gap | What is known |
|---|---|
| The wait of 30 laptops | It is the merge: about 17 CPU s, on the 3 cores that the clients leave. Block reads are 7 s of that, and decoding 2.5. |
| Their syncs, still 57 s | The server needs 103 CPU s, against 119 before the rules for deleted owners. The scan for markers is gone from the profile, and the serial steps above remain. |
| A destroyed server: 296 s and 1,036 CPU s | A whole copy that omits known records is never shared, so each laptop costs a prediction and an encoding of the scope. The 93% more bytes are sealed copies: `status` showed 36 MB on each laptop. |
| A killed server: 9.7 s more | The interrupted merge starts over. It was not profiled. |
| Acknowledgements | Their p99 was 35 to 41 ms over four minutes of one laptop on a slow link too, against 7 ms in a return of 2 s on an idle machine. The load, compactions and the periodic pass were not told apart. |

A check still takes 2.5 to 3.5 minutes, of which the digests take 100 s. A scope's digest also looked up a conflict for each outside row, and now reads a table's conflicts once. Before both changes it had not finished after 9 CPU minutes.

## Under faults

`meshbench fleet run --scoped-laptops` could have had a workload of its own. Instead the session counters are shared tables, so the existing assertions
apply to a scoped laptop's snapshots and edits unchanged. The checker adds membership: a laptop ends with exactly the patients that have its clinic in a surviving
version, and can have those that its scope fetched. The run requests no final sync, since that would hide a stalled background download.

Ten runs of 40 to 60 s, with 2 or 3 servers and 4 to 8 scoped laptops, broke no promise. The scoped laptops made 1,820 transfers and 1,385 fetches. They took 26 pauses,
22 kills, 30 restores, 10 absences, 10 damaged logs and 6 wrong clocks, beside the partitions and the servers' faults. Bundles, reassignments and sync between
laptops are not among the checker's operations.

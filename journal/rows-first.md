# Rows first, history afterwards

A laptop that missed 10,000,000 operations waited for 253 MB of log, although only 2,700,000 rows had changed. State sync could
send rows, but it sent their history and the log with them, and it resumed only from the same process within 5 minutes.

## Result

`BenchmarkLongAbsence`, on node processes with `GOMAXPROCS=4` over loopback. Each figure is one run. The 32-core machine had a load
average of 50 to 240, so the bytes are reliable and the seconds are not.

| Backlog | Path | MB until shown | Seconds | MB with history | Seconds | Laptop CPU s | Peak MB |
|---|---|---|---|---|---|---|---|
| 1,000,000 | Log, as chosen | 24.2 | 1.8 | 24.2 | 1.9 | 7 | 299 |
| 10,000,000 | Log, forced | 252.9 | 38 | 252.9 | 38 | 66 | 608 |
| 10,000,000 | Rows first | 75.0 | 11 | 327.9 | 56 | 181 | 562 |
| 30,000,000 | Rows first | 136.3 | 39 | 914.2 | 390 | 803 | 567 |
| First copy | Rows first | 129.5 | 16 | 266.8 | 23 | not measured | not measured |

Four kills of both nodes, each after 15 MB, and then a change of server raised the 75.0 MB to 76.9: about 0.5 MB an interruption.

The price is the total: 30% more bytes and 2.7 times the laptop's processor time. `meshdb sync` waits for history, so at first it paid that
price for nothing. Its greeting now says that it waits, and it gets the log. If it needs a snapshot, as `join` does, the rows keep their history
records, so nothing is merged twice. The log still follows separately, because only such a snapshot resumes by key. A node with a staged
snapshot omits the flag: its serving link may be receiving that snapshot, and the log would then cross twice.

## What each step gained

At 10,000,000 operations:

| Step | Gain by itself |
|---|---|
| The existing row blocks, without history records or log | 253 to 102 MB |
| Omitted keys | Values from 64.4 to 39.4 MB. A new text coder came at the same time; it gave the first copy, which omits no key, 2%. |
| Shapes coded by column, clockless stamps first, clocks in the context of the sequence step | Metadata from 37.5 to 35.3 MB, which now includes the skip counts. We had guessed a gain of 8 MB. |
| History rebuilt through the spilled fold, in batches of 32 MB instead of 4 to 8 | 298 to 181 CPU seconds, and 612 to 562 MB. The batch is now 24 MB. |
| A join that runs while the chunks arrive, into any store | Not measured by itself |

Sorting clockless stamps first at first *doubled* the metadata, to 73 MB. It put one negative step into the series of epochs. A series is
coded as offsets from its minimum, so each zero then cost 60 bits. A flag now says whether the epoch changes.

## Decisions

**A gap, not a pruned prefix.** Treating missing commits as pruned, and lowering the mark later, would have dropped the laptop's earlier
log. It also cannot describe a laptop that leaves again before its history is complete. Each join instead reserves log positions, so the log stays in
causal order and gaps can queue. The sealer must not combine entries across one.

**Superseded versions have their own key space.** A history record needs the value that it superseded, which the join has removed from the row. A placeholder
record inside the row would have had to survive archiving and collection, and be hidden from every reader. A second row, on which
the commits are replayed by the ordinary `Apply`, needs none of that and ends with one range deletion.

**A first copy keeps its row history** if most operations survive. Its log is then only verified and stored: 6 to 8 CPU seconds.

**Keys are omitted by counting, not by prefix.** A count costs a bit or two for every kind of key. It is unsafe alone, so the receiver counts only rows that
have a version which the sender holds, and a checksum decides. A laptop that has collected a deletion which the sender lacks fails that check, and repeats the
transfer with full keys. The simulator reached that in 1 of 150 histories.

**A transfer resumes by key, not by byte.** Keeping the export on disk would survive a restart but not a change of server. What has arrived is a valid
snapshot of a key range, so any node that holds its commits can continue it. A node that lacks one starts over.

**Exports are shared by lowering the base.** The first export is exact, because a lowered base can reach into a bulk import. A second one omits a further
eighth of the backlog from its base. In the test, 15 laptops that each lack more than the one before cost 2 exports. A continued transfer shares nothing.

**Only the side that dialled gets rows first.** The first version let a laptop send rows to its server and leave with the only copy of the history. The
server's log would then have refused queries until it returned. A laptop with pending history can still pass the gap to a server that lacks those commits.

**Refusals are explicit.** A scan of the log fails when it reaches a gap, so `log` never omits commits silently. A row's history is refused if one of its versions,
current or superseded, is of a pending commit. That is true of every row that a pending commit changed.

## Second pass: parents' keys, time and memory

Each node has 4 of a quiet machine's 8 cores, and its files are in memory. The 39 s above were mostly load: that build takes 16 s here.

| | MB until shown | Seconds | MB with history | Seconds | Laptop's peak MB |
|---|---|---|---|---|---|
| 10,000,000 | 71.8 | 7.8 | 323 | 39 | 361 |
| 30,000,000 | 128.5 | 13.8 | 901 | 170 | 401 |
| First copy | 100.2 | 7.1 | 235 | 9.2 | not measured |

In alternation, 30,000,000 operations took 15.7, 16.0 and 17.0 s before, with peaks of 585 to 599 MB, and 13.8, 14.4 and 13.4 s after, with 391 to 404 MB. With a server that was
still compacting its backlog, they took 12.9 to 15.8 s, and 17.0 s beside two other benchmarks. Fifteen laptops that asked at once for the 10,000,000 cost their server 35 CPU seconds, against 16 for one.

| Step | Gain by itself |
|---|---|
| A foreign key is its rank among the parent's keys | First copy from 129.5 to 100.2 MB; 75.1 to 71.8; 136.3 to 128.5 |
| Stamps sorted by epoch buckets, and words counted without Go's map | With the ranks, the sender's 48 CPU seconds became 42 to 45. We had hoped for twice that. |
| The serial scan stops at a row's first covered history record | 3.2 to 1.5 s of that scan's 10 |
| The join keeps half of the index changes in memory, and shrinks the block cache | 623 to 491 MB |
| ... a third | 428 to 455 MB |

**Ranks, not prefixes or a dictionary.** The receiver can rebuild the sender's keys exactly, as it does for omitted keys, so a rank needs no spare bits and no search. A dictionary at the start of the snapshot would have kept
the table order, but a continuation from another server would have had to send its 10 MB again. Parents travel first instead, and the join waits for them once for each level.

## Not done

- A foreign key inside a composite primary key is still sent in full.
- A commit's clock is repeated in every block that has one of its versions. Metadata is half of the snapshot at 30,000,000 operations.
- History is the plain log, although the receiver has the surviving values. Rebuilding it takes 560 CPU seconds at 30,000,000, since each batch of 24 MB reads most rows.
- Memory grows with the cores: the first version peaked at 801 MB on 32.

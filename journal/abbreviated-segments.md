# Abbreviated segments, and a denser stored segment

## Problem

At 2 Mbit/s a return took 117 s, all of it bytes. Half of them were UUIDs, mostly of rows that the laptop had. The targets for 1,000,000
operations were 20 MB on our generator, 21 MB with only UUID keys, and 15% less with integer keys. A fast link must not get slower,
and there decoding was 1.7 of the laptop's 6 CPU seconds.

## Method

`go run ./experiments/abbreviation` encodes the backlog of a `meshbench return` fixture in each way, then expands and applies it on the
laptop's store. *Fleet* is the log of one of 24 real servers after `meshbench fleet return`, with 240,000 operations and integer keys from a
range for each server. Its three variants rewrite those keys; their abbreviations were encoded but not expanded. Sizes are exact. Times are
from a 32-core machine with a load average of 35 to 150, so they are high and vary by a third.

| MB | Format 1 | Stored | Abbreviated | Gain |
|---|---|---|---|---|
| Clinic generator, 1,000,000 operations | 27.27 | 26.89 | 18.38 | 33% |
| Random UUIDs, 1,000,000 | 34.47 | 34.16 | 19.81 | 43% |
| Time-ordered UUIDs (version 7), 200,000 | 5.80 | 5.75 | 3.64 | 37% |
| Integers from one writer, 1,000,000 | 15.42 | 14.99 | 13.97 | 9% |
| Composite integer keys in every leaf table, 200,000 | 3.12 | 3.03 | 2.84 | 9% |
| Fleet: integer ranges | 4.07 | 3.57 | 3.33 | 18% |
| ... generated as by `AUTO_INCREMENT` | 3.99 | 3.63 | 3.32 | 17% |
| ... time-ordered 64-bit integers | 4.03 | 3.90 | 3.65 | 9% |
| ... random 31-bit integers | 4.35 | 4.20 | 3.96 | 9% |

Integers from one writer miss the 15%. Of their 13.97 MB, about 12 are words, values and keys that the generator draws at random.

On running nodes, with 300 edits a second that also cross the link, one run each:

| Link | Keys | Seconds | MB down |
|---|---|---|---|
| 2 Mbit/s, 200 ms | clinic | 80.0 | 19.31 |
| ... cut every 30 s (117 s before) | clinic | 87.9 | 19.82 |
| 2 Mbit/s, 200 ms | random UUIDs | 89.8 | 21.04 |
| ... with 1 edit a second | random UUIDs | 86.1 | 20.53 |
| 2 Mbit/s, 200 ms | integers | 64.2 | 14.35 |
| 5 Mbit/s, 80 ms (the stored bytes need 43.6 s) | clinic | 34.4 | 19.35 |
| ... on stores with compressed blocks | clinic | 35.7 | 19.20 |
| 10 Mbit/s, 80 ms, with the threshold at 12 Mbit/s | clinic | 24.0 | 24.23 |

At 10 Mbit/s the stored bytes need 21.7 s. One busy core abbreviated only a third of the segments in time, and the last expansion cost what
they saved. So the threshold is 5.6 Mbit/s.

## What each change gains by itself

| Change | Measured on | Gain |
|---|---|---|
| Key prefixes | clinic; random UUIDs | 7.5 MB; 13.5 MB |
| A dictionary of words and shapes from 4 segments (22 KB); from 16 (37 KB) | integers | 0.88 MB; 1.02 MB |
| Prefixes of generated keys in the dictionary | fleet, generated | 1.7% |
| Stored: a ranked vocabulary with common prefixes | clinic | 0.42 MB |
| Stored: integers relative to their writer's last | fleet: ranges, generated, time-ordered, random | 8.3%, 5.1%, -0.7%, -0.2% |
| Stored: ranked parents, and a series for time within an epoch's run | fleet | 1.2% (19% of the headers) |

Counting the bytes of each series also showed that key components from 64 to 200 were coded as byte strings: their values take three bytes,
and the limit was twice the component's one.

## Design

**The abbreviation does not depend on the receiver.** A commit refers only to rows that its ancestors wrote, and deletion markers are
permanent. So whoever can apply a segment has the rows, provided that names are resolved just before the merge, against the store and the
earlier segments of that merge. One cached encoding then serves every laptop, and a cut resumes within it. Naming by the receiver's vector
would have allowed neither.

**Checksums replace a round trip for ambiguous names.** A longer name that is almost never ambiguous would add about 14 bits. A 64-bit XOR
of hashes for every 128 names adds half a bit, and Gaussian elimination finds the right rows among 48 further matches. If that fails, or the
hash chain does, the receiver requests stored segments for ten minutes. That loses only what was in flight, since [segments are expanded as they arrive](slow-link-merges.md). It happens
when a foreign key was added after children that preceded their parents, or when the laptop has several times the sender's rows in a busy table.

**The link never waits for the encoder.** A queued segment is replaced when its abbreviation is ready. The first segment of a response is
therefore sent as stored, while the receiver measures the link.

A window that spans segments would save about what the dictionary does. It was not built: it makes decoding serial, and ties the cache to where each laptop starts.

## What failed

- **A child before its parent.** A commit's operations are sorted by table, so a foreign key can precede the insert of its row. I first named such
  values, and the full-size clinic failed to expand. Excluding every row that the segment creates costs 0.2 MB.
- **Reading both neighbours of every named row**, to make each name unique, took the sender 19 to 21 s for 1,000,000 operations with random UUIDs.
  A sample now shows whether a table's keys are uniform, and all its names then have one length: 12 to 16 s, for 0.03 MB more. Other keys are still read one by one.
- **Checksums of the UUIDs alone.** Once names could be equal, two of them in one group could exchange their rows without changing the XOR. The hash now covers the position.
- **Keeping the dictionary only with a partly received item.** After a cut between two items, the next response began with stored segments again.
  A test with 700 ms connections needed 37 of them; keeping it for any interrupted response needs 26, and never keeping it 53.

The receiver spends 7 to 15 s on 1,000,000 operations with UUID keys, spread over the transfer: a seek for each name, and encoding the segment for its log.

## A second attempt at integer keys

Counting the bits of each series gave, of 14.05 MB: words 5.73, integers 5.04, shapes 0.95, other values 0.74, references 0.31 and headers 0.31. Every large series is within 2% of its order-0 entropy.

| Change, only in abbreviated segments | Gain by itself |
|---|---|
| Punctuation as a word of its own | 0.12 MB. It cost 0.07 while the dictionary still had the joined words. |
| An integer as its distance among the last 16 | 0.15 MB; we had guessed 0.3. With the former, it costs random UUIDs 0.03. |
| Names of 14 bits, not 16, in small tables | 0.04 MB with random UUIDs |
| A series of UUID distances for each column | 0.03 MB worse, and dropped |

That is 13.78 MB, or 10.6% below format 1. The 15% need 0.67 MB more. We estimate 0.16 for shapes in the context of the previous table, 0.15 for code tables in the dictionary, and 0.3 for references
that the receiver infers. None was built: all three together would still fall short.

## Decoding

Decoding and verifying the clinic's 1,000,000 operations, as the sum of each segment's best of five runs, with the builds alternating in one process:

| Cumulative change | Milliseconds |
|---|---|
| Before | 1,157 |
| Words expanded in one loop, values written in place, pooled buffers, and a branch-free integer reader | 973 |
| Huffman instead of FSE for series of 2,048 tokens or more (0.1% more bytes) | 931 |
| Branches in the integer reader again | 865 |
| An inlined test for a column whose form is constant | 830 |

Integer keys went from 1,174 to 815, and segments of format 1 take 974. I expected one formula for all codings to beat a mispredicted branch, and it was 7% slower.
Compact arrays for a shape's writes, and counting digits before finding their fields, each changed under 3% and were dropped. The aim was half the time. What remains is
spread thinly: SHA-256 is about a fifth, and reading integers a quarter.

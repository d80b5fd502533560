# The processor time of one large merge

## Problem

One return took 6 CPU seconds on the laptop, and 1.7 to 2.2 s. Eight times plain SQLite's speed is about 1.1 s, which on 4 cores allows under 4 CPU seconds.

## Method

The workload with random UUID keys, without edits on the server. `perf` sampled the laptop, kernel included. The machine was shared, and equal runs differed
by a quarter, so each comparison alternated its variants, and gives medians of 3 to 5 runs. Gains below 3% come from profiles only.

## What each change gained

| Change | CPU seconds without; with |
|---|---|
| An update overwrites its register in place, and the byte reader keeps an offset instead of reslicing | 8.69; 8.31 |
| A step sorts its operations by radix instead of merging 64 runs in a heap, parses each part while the read has left it in the cache, and prefetches | 8.31; 7.97 |
| A lookup steps to a nearby key instead of seeking | 7.97; 7.96. In profiles, the iterator without its block reads fell from 7.6% to 6.4% |
| Parent lookups prefetch their references | 0.46 and 0.49; 0.39 and 0.36, for those lookups |
| Conflicts are compared in parallel, and the last steps are shorter | Equal. With 94,000 conflicts a merge, 1.96 s a million operations; 1.75 |

Together, in another series: 7.60 to 6.85 CPU seconds, and 2.35 to 2.05 s.

Go has no prefetch instruction. A loop that only loads three bytes of each of the next 64 items has the same effect, since nothing in it waits for a load.

A timeline found more than the profiles did. For the first 100 to 115 ms both nodes used one core and sent nothing, because each decoded and encoded again the
sealed segment in which the last sync had ended.

## Memory on many cores

The laptop's peak was 416, 461, 523 and 682 MB on 4, 8, 16 and 32 cores. A merge now has at most 10 workers, which on 32 busy cores gave 501 MB instead of 701, in equal time.

## What failed

| Attempt | CPU seconds without; with |
|---|---|
| Profile-guided optimization, again, now judged by CPU time | 8.23; 8.25 |
| Transparent huge pages, again. Page faults fell from 111,000 to 37,000, but each cost more | 11.07; 11.32 |
| Letting the heap double between collections, for 83 MB more | 8.23; 8.10 |
| Prefetching in the sort of index entries | 0.34; 0.35, for that sort |

## What is left

Of 7.3 CPU seconds:

| Work | Seconds |
|---|---|
| Reading, checking and decompressing row blocks, twice for parents | 1.0 |
| Pebble's iterators | 0.7 |
| Decoding and hashing segments | 1.1 |
| Sorting the operations through a file | 0.6 |
| Applying them, and deriving index entries and conflicts | 1.4 |
| Sorting index entries and checking constraints | 0.6 |
| Building and writing tables | 0.8 |
| The upload, TLS, the garbage collector, the scheduler and the rest | 1.1 |

No function of ours has 3%. Reaching 4 seconds takes removing whole rows of this table, and each is the price of something that ranks higher.
Uncompressed rows would save 0.4 s, and cost 130 MB on disk and in every cold read. Showing a merge from memory, before its tables are written, would save
0.8 s, and not fit a laptop's 512 MB. SQLite's figure includes no decoding, hashing, sorting, foreign key check or conflict detection.

## On an idle machine

Five alternating runs of `f1ea9d5` had a median of 1.70 s and 6.0 CPU seconds, against 2.05 and 6.8 for `b727b5d`, and 8.24 s for SQLite. The ranges of the two builds overlap, but the new one was
faster in all ten pairs of the two workloads. The server's longest acknowledgement on UUID keys rose from 10–20 ms to 24–47. We did not find which change did that.

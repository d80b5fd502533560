# Merges that starve compactions

## Problem

Among 100 servers, one that took 30 laptops and 300 edits a second never caught up. None of its six profiles had a compaction, and seeks took 48% of
its time. The suspect was `compactionPolicy.isPostponed`: the first eight large merges of a series postponed every compaction, however long they lasted.

## Reproduction

A source updated 40,000 of 600,000 rows with three secondary indexes in each commit. Two receivers, one with each policy, ran at the same time with `GOMAXPROCS=1`,
took edits, and scanned an index on several connections. The machine was heavily loaded, so only the counts are exact. Each pair of rows is one run, and in the last, two of the ten scanning clients failed to connect.

| The receivers | Policy | Most sublevels in L0 | Compactions | Caught up after, s | Written, MB |
|---|---|---|---|---|---|
| Keep up | Old | 16 | 11 | 104 | 726 |
| | New | 14 | 14 | 104 | 815 |
| Lag by up to 25 s | Old | 16 | 5 | 115 | 451 |
| | New | 14 | 9 | 119 | 540 |
| Start 25 commits behind, and merge without a pause | Old | **38, and growing** | **1** | 172 | 1,110 |
| | New | 16 | 18 | 160 | 1,716 |

The first two attempts did not reproduce it, because the merges were more than 300 ms apart. The third did, and showed a cause that we had not guessed:
any gap of 300 ms starts a new series with another eight merges, so the limit of eight bounded nothing. One gap let one compaction start, and the next series postponed the rest.

## Decision

L0 may stay at 8 sublevels or more for 15 s, and then nothing postpones its compaction until it is shallower. A clinic's wait
is shorter than that, and keeps the cores. The price is 12 to 55% more bytes written while large merges continue.

A limit on sublevels alone would compact in the middle of a short return, which is what the postponement exists to avoid. A limit on the length of a series would have kept the loophole.

Local commits were not starved: they have a reserved core, and their p99 was within 10% under both policies in the first two cases. A compaction cannot stop a merge either, because it takes one core
and a merge always keeps one worker.

This confirms the mechanism, not the whole incident: 600,000 rows are too few for a deep L0 to double a merge's time, and that server also ran 30 scope downloads.

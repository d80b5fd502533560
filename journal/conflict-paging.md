# A million open conflicts

Half are `update` and half `delete` conflicts of one table, under 300 edits a second. Nodes had 6 cores of a shared machine, so times can be off by half.

## Pages

A page decoded and hashed every conflict, to count them and to [record their IDs](bulk-resolution.md). Milliseconds for 50 conflicts; one run before, and six of each option:

| Option | First page | Middle | Last | One kind | One row |
|---|---|---|---|---|---|
| Before | 770 | | 890 | 810 | 540 |
| The table's stored count; skip keys without decoding; look a row's IDs up | 3–9 | 48–68 | 82–108 | 45–59 | 2–4 |
| Also count 256 ranges in parallel, from 8 bisections of the keys | 2–7 | 73–109 | 41–51 | 13–14 | 1–2 |
| Instead bisect breadth first, to 32 ranges of over 256 keys | 3–7 | 67–81 | 45–53 | 13–16 | 1–2 |
| **Instead count 8,192 keys of each range, and bisect the rest** | 4–13 | 28–35 | 27–30 | 15–18 | 2–4 |

Pebble steps over a key in about 90 ns, so one core cannot reach the last page in 50 ms. Both fixed divisions failed on integer keys, whose first bytes
are a length: most bisections split off a few small keys, and one range kept nearly all of a kind.

A deep page still costs 90 ms of processor time. Stored counts for each kind and key range would remove that, but add a write to every commit that opens or closes a conflict, and
a check to `verify`. They were not built. A filter by commit still reads every conflict's row, and `COUNT(*)` in SQL takes 1 to 1.6 s.
Once an account has been shown all 1,000,000 IDs, each of its pages writes that record of 8 MB again, and takes 39 to 114 ms.

## `SELECT * FROM mesh_conflicts`

For each returned row, the record of the listing walked all conflicts with an equal `detail`, which a bulk update makes equal. Removing them after the first walk took 20,000 conflicts from 7.1 s to 0.55 s.

## Collection

`gc` keeps the tombstones that open conflicts need. After any commit it scanned all conflicts again, in each step. Each view now points into a list of the writes that changed conflicts,
so a step reads only those that opened since the last. A schema change during the collection still causes a scan.

| `gc`, s | First | Second | With 80 more tables of one tombstone |
|---|---|---|---|
| Before | 17.5 | 14.2 | 84.9 |
| After | 15.4 | 12.5 | 15.8 |

About 8 s of the rest is the one traversal of 500,000 tombstones. Visiting them in key order instead of a map's took one run from 14.3 to 12.8 s.

# Spilling `GROUP BY` to disk

**Problem.** A search for duplicates in two columns of 3,000,000 rows failed with error 1038. A group is charged about 500 bytes, and a statement has 1 GiB.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Smaller groups, or a higher limit | It moves the failure. |
| Spill the state of each aggregate, and merge states | Most buffers are the library's, and have no encoding or merge. |
| Partition rows by hash | A partition can again be too large, and it needs files of its own beside the four kinds of sorted runs that exist. |
| Keep the groups that fit, and sort the rows of all others with `kv.RecordSorter` | Chosen |

A group is wholly in memory or wholly in the file, and the sorter is stable. So each aggregate sees its rows in their input order, which `GROUP_CONCAT` and sums of `DOUBLE`
depend on. The spilled groups are then aggregated one at a time. `WITH ROLLUP` spills in each level, and no longer collects its result.

The rows cannot use the stored encoding of values, because a computed value need not fit the type of its column. `rowCodec` has a tag for each Go type, and keeps any other value,
such as geometry, in memory. The sorter's file has no checksums, so each record has one.

## Measurements

`SELECT MIN(patient), day, COUNT(*) FROM visits ... GROUP BY ... HAVING COUNT(*) > 3` on 3,000,000 rows. Three alternating runs, each in a new process, on a busy machine.
The cells hold the process's CPU seconds, and its peak resident MiB.

| Rows | Groups | Format 3 | With spilling |
|---|---|---|---|
| 400,000 | 400,000, which fit | 3.4 to 3.8; 316 to 337 | 3.5 to 3.7; 341 to 344 |
| 1,500,000 | 1,500,000 | 11.7 to 11.9; 718 to 757 | 7.2 to 8.2; 471 to 476 |
| 3,000,000 | 1,000,000 | 11.6 to 12.8; 577 to 602 | 9.4 to 11.5; 448 to 472 |
| 3,000,000 | 3,000,000 | Error 1038 after 12.6 to 14.9; 797 to 825 | 12.5 to 14.0; 459 to 476 |

I expected spilling to cost CPU, and it saves some. That was not profiled. It is why the threshold stays at a quarter of the limit, which also leaves memory for a sort above the grouping.

## Open

`ORDER BY`, `DISTINCT`, windows and hash joins do not spill. Neither do the values of `COUNT(DISTINCT)`, `GROUP_CONCAT` and the JSON aggregates of the groups in memory.

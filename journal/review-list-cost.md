# The review list was most of a revert's time

## Problem

A revert of 100,000 rows took 1.7 to 2.9 s, against a goal of 1. In a profile of `BenchmarkLargeClinic`, the review list took more CPU time than planning the revert: it read each row
and its history once for the revert's operation and once more for the target's, and then a third time, on one core, for each dependent.

## Changes

The table is a parent of 30,000 rows and a child of 300,000, with integer keys. A server with four threads reverts about 100,000 rows through SQL, without other edits.
The ranges are of three alternating runs at high priority on a loaded machine, in seconds, with CPU seconds in parentheses.

| | Update | Insert | Cascading deletion |
|---|---|---|---|
| Before | 1.27 to 1.32 (3.0 to 3.4) | 1.27 to 1.59 (2.8) | 2.56 to 2.60 (5.5 to 5.7) |
| Skipping operations that cannot change a reference | 0.55 to 0.63 (1.3 to 1.6) | 0.99 to 1.27 (2.0 to 2.6) | 2.46 to 2.60 (5.1 to 5.4) |
| The same, in a second series | 0.49 to 0.60 | 1.13 to 1.17 | 2.15 to 2.25 (4.5 to 4.8) |
| And tracing the authors on all cores | 0.51 to 0.61 | 1.14 to 1.17 | 1.90 to 2.08 (5.0 to 5.6) |

`referenceFilter` decides from the operation alone. A temporary assertion ran the former search beside it in the scenarios and the wide and link histories: of 167 skipped rows and 23 skipped searches, none had a result.

## What stands in the way

The cascading deletion still takes twice its goal. A quarter of its CPU time is `RowReader.GetRow`, which seeks for each row, in the plan, in the review list and for each dependent.
The merge's cursor steps to a near key instead, and `RowReader` could use it. The review list also treats each of the 90,000 returning children as a possible dependent, and only then
finds that its author preceded the target. Neither was tried.

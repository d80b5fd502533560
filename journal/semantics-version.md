# The semantics version and the migration

## Problem

Checks and generated columns use the query evaluator. Two builds that differed in one comparison had equal commit sets and different
tables, and the newer one's index missed a row.

## Options

These were compared by reasoning; only the last was built.

1. **Replay the log.** A node that has pruned cannot, and would end up different from one that has not.
2. **Rebuild only tables with checks or generated columns.** Merge rules also decide conflicts, so each change would need its own list.
3. **Delete all indexes, conflicts and counts, and derive them from the rows** (chosen), one table in each merge job.

Format steps are a separate list. Each commits with the count of completed steps. The format version is raised before the first, or the
old build would open a half-migrated store.

## Measurements

The released build wrote 3,000,000 rows in six tables with two indexes each (323 MB). With `GOMAXPROCS=4` on a shared machine, the first
`meshdb status` took 5.4, 5.6 and 5.2 s and at most 452 MB, and left 371 MB. At that cost a crash simply repeats the rebuild; a checkpoint
for each table would save seconds. After six kills at 0.1 to 1.1 s, `verify` found no problem.

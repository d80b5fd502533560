# SQL speed beside MariaDB

## Problem

The target is within twice MariaDB's time, with no scan where an index serves. `meshbench sql` was written to find the gaps.

## Figures

`meshbench sql --scale 0.1 --cores 0 --round 500ms`, on 32 cores with a load average of 40 to 120 from other work. Rounds
alternate between the servers, so the ratios of meshdb's time to MariaDB's mean something; the rates do not. Differences below
a factor of two between the columns are within the noise.

| Case | Before | After | Change |
|---|---|---|---|
| `OR` of two indexes | 78 | 2.4 | A union of index lookups |
| Window | 4.1 | 1.2 | Rows are hashed into partitions and each is sorted on precomputed values, instead of one sort that evaluates expressions in each comparison |
| Group | 1.9 | 1.4 | Keys of raw bytes instead of hashed collation weights |
| Joins of 2 and 3 whole tables | 1.3, 1.8 | 1.2, 1.8 | |
| Point query by primary key | 2.9 | 3.3 | |
| One patient's joins and subqueries | 2.4 to 9.2 | 2.9 to 7.6 | |
| Filtered scan, `NOT EXISTS` | 4.4, 3.9 | 4.3, 4.6 | |
| Commit, 1 and 32 clients | 2.5, 1.6 | 2.4, 1.9 | |
| sysbench `oltp_point_select`, `oltp_read_write` | 4.5, 3.2 | 5.5, 4.1 | |

## Where the rest goes

| Load | Share of the node's CPU |
|---|---|
| Point query | Analyzer 22%, binding 11%, parsing 10%, the store 15%, system calls 10% |
| One patient's joins | Analyzer 40%, of which join ordering 24%; binding 10%; parsing 7%; execution 17% |
| Scans | The store 43%, of which decoding rows 30%; conversion to SQL values 15%; comparisons 12% |

- **Short queries are planned on each execution,** prepared ones too. A plan cache is the fix, and was not built:
  go-mysql-server's plans hold their constants in index ranges, and execution state in hash joins and subqueries, so a reused
  plan is wrong unless all of that is separated first. It was built later: see [plan-cache.md](plan-cache.md).
- **Losing the library's shortcut for one-table queries** was the feared cost of aligning operands before planning. The point
  query's ratio was 2.9 before, and 2.6 to 2.8 in three runs just after, so a replacement was not worth its code.
- **A scan decodes every column's versions,** whichever columns the query needs. Passing the projection down to the store's
  row decoder was the next step: see [sql-row-cost.md](sql-row-cost.md).

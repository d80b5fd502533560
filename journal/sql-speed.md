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

## After the work on exact results

`meshbench sql` for b727b5d and a625630 on one 8-core VM, in operations per second: medians of six runs. The host's speed varied by up to a factor of two
between runs, so each pair of runs was simultaneous. The last column is noisy to about 20%.

| Case | b727b5d | a625630 | MariaDB | a625630 / b727b5d |
|---|---|---|---|---|
| point: primary key | 5,660 | 6,830 | 8,380 | 1.21 |
| point: unique index | 5,210 | 7,720 | 7,870 | 1.48 |
| point: OR of two indexes | 5,090 | 6,590 | 6,210 | 1.29 |
| patient: last encounters | 5,040 | 4,800 | 5,240 | 0.95 |
| patient: prescriptions, 4 tables | 3,410 | 4,000 | 4,220 | 1.17 |
| patient: lab values, outer joins | 3,840 | 4,370 | 4,890 | 1.14 |
| patient: subqueries | 4,040 | 4,650 | 4,000 | 1.15 |
| analysis: filtered scan | 18.0 | 21.4 | 28.1 | 1.19 |
| analysis: group | 20.7 | 24.7 | 14.3 | 1.19 |
| analysis: join of 2 tables | 18.8 | 23.3 | 4.7 | 1.24 |
| analysis: join of 3 tables | 5.3 | 5.2 | 2.7 | 0.97 |
| analysis: one clinic | 42.3 | 40.2 | 52.7 | 0.95 |
| analysis: NOT EXISTS | 23.1 | 24.2 | 9.7 | 1.05 |
| analysis: window | 4.1 | 4.3 | 2.3 | 1.05 |
| commit: INSERT, clients=1 | 879 | 787 | 2,250 | 0.90 |
| commit: INSERT, clients=32 | 9,580 | 13,300 | 18,100 | 1.39 |
| sysbench: oltp_point_select, threads=8 | 59,800 | 63,000 | 91,500 | 1.05 |
| sysbench: oltp_read_write, threads=8 | 894 | 872 | 1,900 | 0.98 |

Three alternating runs before it had given 0.88 and 0.89 for the two sysbench loads. A profile showed six traversals of each cached plan before its execution, which
`plancache.Executable` now avoids. The join of 3 tables had given 0.79 and 0.93 in two such sets; nothing was changed for it. The commit of one client
gave 1.14 there and 0.90 here, so these runs do not settle whether it lost 10%.

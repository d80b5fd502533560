# No statement ends the process or blocks sync

One statement could overflow the stack, fill the memory, plan for minutes despite `KILL`, or hold a lock that sync or every
writer needs. The figures are single runs on running nodes, on a 32-core machine with a load average of about 60, so they
show orders of magnitude only.

## Depth

A Go stack overflow cannot be recovered, so depth is checked before the first recursion (`sqlengine/syntax`).

- A check of the tree alone failed: `1+1+...` with 3,900,000 terms still ended the process. A token scan now precedes the
  parse of any text above 250,000 bytes, and refuses that statement in 0.05 s.
- The protocol library parses and walks `COM_STMT_PREPARE` before it calls us, and its only earlier hook does not get the
  text. So the request's size is limited. At the limit, 2 MiB of `~`, the process peaks at 1,034 MB and survives.
- A limit of 1,000 levels would refuse generated `OR` and `UNION ALL` lists. Chains above 64 operands are regrouped into
  balanced trees instead.
- Size is not depth. Forty common table expressions that each join the one before twice, and forty nested `BETWEEN`s, are short
  texts with plans of 2^40 nodes. Each has its own count.
- Values recurse too: 7,000,000 nested geometry collections in 63 MB of WKB ended the process. A string is validated before
  the library parses it as a geometry.
- A merge can make a view cycle, so the check runs at each expansion. A static search of the definitions was rejected: it
  must repeat the binder's scoping of names, and a disagreement is a crash. The binder has no hook at the end of a view, so
  the depth is the number of its `resolveView` frames on the stack.

## Memory

| Option | Verdict |
|---|---|
| Watch the heap and cancel a statement | Go cannot attribute memory to a goroutine, so a merge would cancel innocent queries. Not built. |
| Spill to disk | It needs an external form of eight operators, and writes patient rows to temporary files. Not built. |
| Estimate each retained row, and fail | Chosen: a statement fails or not regardless of the collector. |

At the limit of 1 GiB the peak RSS was 1,326 MB for a sort, 1,249 for a window, 978 for a recursion, 914 for `IN (subquery)`,
741 for a hash join and 656 for a grouping. `JSON_ARRAYAGG` first passed 3,000 MB: the library clones an aggregate's
argument, which removed the wrapper that charged it. The library's caches (subquery results, its own hash tables) are charged while
they fill and released when their input closes, so each is bounded but their sum is not.

## Planning

The library tries every join order up to 15 tables, at four times the cost for each table, and keeps the written order from
16. Its threshold is not configurable. Above 8 tables we order greedily, pad the join to 16 with empty tables, let it choose
the methods, and remove the padding. Twelve tables went from 27 s to under 0.01 s, and 61 take 0.05 s. Running the conformance
and differential suites with the threshold at 1 found one fault: a flattened derived table does not list its column IDs.

Its index ranges are quadratic in the terms of `NOT IN`, `AND` and `OR`. Above 256 terms they are hidden from it. The first
attempt replaced a long `OR` by an `IN` list for each column, whose product took 900 MB before it was stopped. Now the backend's
index union serves the `OR`, and the product of lists is bounded. `NOT IN` with 5,000 values takes 0.02 s, and 5,000
alternatives 0.22 s. `KILL` is checked between rules. A chain that alternates `UNION` and `UNION ALL` cannot be regrouped, and
800 of them still take over 3 s, but it can be cancelled.

### A loop in the join planner

A correlated `EXISTS` over a join never ended. The first guess blamed the derived table in the failing statement, and kept such subqueries
out of joins. A stack dump showed the cause. To make `EXISTS` a join, the library renames each table whose name the outer query
uses too, even under an alias: `bands y` gets two aliases. Its join planner then looks for the stored table in a loop that
tests the same child forever. So the guard had missed the plain form, `FROM bands x, bands WHERE EXISTS (... bands JOIN bands y ...)`.
The inner alias is now removed, and a join that would still enter that loop is refused.

### What else ignored KILL

28 expensive statements were killed after 2 s, and 14 were still running 3 s later.

| Cause | Count | Fix |
|---|---|---|
| `NULLIF`, `IN` and `<=>` copy an operand, as `BETWEEN` does, so 60 levels never finish one rule | 3 | One limit on the product of the copies, for all seven such operators |
| A costly function for each row of a window, group, sort or `JSON_TABLE`, or between the checks of a scan | 5 | Those operators and our functions check |
| `LOCATE`, and a `CAST` of 20,000,000 digits, are quadratic | 2 | A check; such a number is read as a `DOUBLE` |
| One call of `LIKE`, `REGEXP`, `JSON_CONTAINS` or `JSON_OVERLAPS`, whose time is the product of its operands' sizes | 4 | Our own `LIKE`; a reader that checks; the second array in chunks |

The last four are single calls into a library. Abandoning each in a goroutine was rejected, because the work would go on, outside the limit on
connections. A limit on the product would refuse harmless searches of large values. The library's `LIKE` backtracks to every `%`,
in exponential time, and ours only to the last: `'%ab%cd%'` over 200,000 rows took 0.32 CPU seconds instead of 0.80. Go's `regexp` finds only a first match
through a reader, so later ones stay uninterrupted.

## Locks

`LOCK TABLES` and the contended bulk `UPDATE` share one mechanism: a weighted semaphore for each table, which a commit shares
and a lock takes whole. Sync never takes it. A short autocommit statement that has lost three races
locks its tables, after a fourth it also takes the merge lock, and only after seven does it stop all writers. Before, it
stopped all writers after three.

With 100,000 rows, in alternating runs at a load average near 30, the slowest edit of an unrelated table took 1,007, 1,029
and 1,526 ms before, and 17, 50 and 124 ms after. With 1,000,000 rows it took 104 ms (p99 29 ms), in one run. That `UPDATE` ran
four times, 73 s against 16 s without contention, and a fifth time under the merge lock if a peer edited the table too.

Those stalls were mostly the machine's load. On an idle 8-core VM, with no change to the locks, the slowest such edit took 4 to 14 ms at 100,000 rows (6 runs).
At 1,000,000 rows it took 72, 78 and 174 ms on an earlier build, and 13 to 32 ms in 9 runs of later ones. The cause of the 174 ms was not found.

So a statement that ran for 100 ms locks its tables after its first loss, and its next commit is not validated against sync.
Operations commute, so the tables and conflicts are those that holding sync back would have given. Locking before the first run was
rejected, because it would stall the table's writers when none of them touches the statement's rows. With 200,000 rows, 300 edits/s
of that table on the node and on a peer, and 4 cores each, in alternating runs:

| | Before | After |
|---|---|---|
| The `UPDATE`, which takes 2.5 to 3.4 s alone | 14.5, 13.1, 15.3 s | 5.7, 7.1, 6.3 s |
| Longest delay of a peer's edit | 3.5, 3.1, 3.2 s | 0.5, 0.8, 0.7 s |
| Slowest edit of an unrelated table | 55, 27, 66 ms | 50, 75, 46 ms |

Reserving only the statement's rows, as a revert does, was rejected: their other writers would fail and retry until they took
the merge lock themselves, instead of waiting in a queue.

`SKIP LOCKED` and `NOWAIT` would need row locks, which optimistic transactions do not have, so they are refused.
`CREATE TABLE ... AS SELECT` needs no lock during its query, because its commit already fails if the catalog has changed.

## Character sets

Converting a `latin1` statement to UTF-8 would change the bytes of its binary strings, and the parser does not say which
strings those are. So such a connection gets converted results, and may send only ASCII.

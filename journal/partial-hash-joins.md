# Hash joins with further conditions

**Problem.** The search for duplicate patients, `a.name = b.name AND a.birth_date = b.birth_date AND a.id < b.id` in `ON`, took 16 s for 5,000 rows, and 0.02 s with the inequality in
`WHERE`. go-mysql-server offers a hash join only if every conjunct is an equality, and never for a semi or anti join.

| Option | Verdict |
|---|---|
| Move the other conjuncts to a filter above the join | Wrong for outer, semi and anti joins |
| Hash inside the nested loop after a few probes, as the band index does | The planner would still cost it as quadratic, and choose other orders or a poor index |
| Add a hash join to the memo | Chosen. The coster links it after the nested loop that it is costing, since the memo has no other hook. |

The operator needed no change: it already evaluated the whole condition on rows with equal keys. `NOT IN` keeps its plans, because it must see the rows whose key is NULL.
An equality that the planner hides from the library, such as one with arithmetic in a semi join, is no key.

The search now takes 0.023 s for 5,000 rows with the inequality in either clause (one run each, through the MySQL protocol, on a busy machine). Ten scripts of `large_tables.sql` compare such joins with MariaDB.

On the tables of that test (600 rows against 2,000 or 4,000), the server's CPU time for a left join with further conditions fell from 6.06 s to 0.09 s, and for `EXISTS` and `NOT EXISTS` from 0.14 and 0.19 s to 0.01 and 0.02 s
(one run each). A correlated `IN` or `NOT IN` with an inequality did not gain: 0.8 to 5.2 s before, and 1.1 to 4.9 s now. The three scripts of that form test only 20 outer rows, because with all 600 the test timed out under the race detector.

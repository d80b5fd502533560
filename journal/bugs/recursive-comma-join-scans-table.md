# A comma join in a recursive CTE scanned its table

A tester, a model, found it after [the fix of dropped join conditions](join-drops-condition.md). `FROM x, p WHERE p.id = x.n` read all of `p` in each iteration.
`FROM p, q, x WHERE p.id = q.id OR x.n = 1` failed with error 1105.

**Cause.** `convertCrossJoins` matched columns to tables by ID. The library gives the columns of a working table an ID that the table lacks, so they counted as an enclosing query's.

**Fix.** `isColumnOf` matches those columns by name, as the library does when it evaluates them.

`p LEFT JOIN (q, r) ON p.a = q.a AND q.b = r.b` was suspected too. It compares each combination of rows, but its plan was the same before that change.

**Cost.** None known.

**Test.** `TestCommaJoinOfWorkingTableUsesIndex` and `TestConditionOnWorkingTableStaysAboveOtherJoins`.

# One keyless CREATE TABLE ... AS SELECT on two nodes doubles its rows

A merge tester, a model, found it. The two creations count once, but each node draws its own hidden keys, so the table had every row twice and no conflict. A declared `AUTO_INCREMENT` key that the query omits behaved alike.

| Option | Result |
|---|---|
| Hidden keys that hash the values | Not built. A key outlives `gc` and reaches scoped nodes, which could then guess erased or withheld values. |
| Keys that count the rows | Not built. If one node is stale, its fifth row is another patient than the other's, and a later edit reaches the wrong one. |
| A table ID that hashes the result | Not built. It tests a guess of one erased row for whoever has the others. |
| **A random part in the ID of such a table** | Chosen. Each table has the right rows, and a `schema` conflict names the second. |

An empty result must still count once, since `WHERE 0` is a way to copy a definition. The ID precedes the query, so the statement rolls back and creates the table again, without running the query twice.

**Cost.** Equal results also give two tables. Both count as holders of the name, so a later table of that name gets another ID on a node that has seen only one of them; that too is a conflict.

**Test.** The last two scenarios of `stored_totals`.

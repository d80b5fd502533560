# Two decrements through a connection pool counted once

The manual stated it as a limit, and a reviewer, a model, listed it as a lost update. Each node read 10 on one connection, and wrote 9 on another.

**Fix.** A node remembers which numeric columns any query has read, and the rows in 65,536 bits for each table. A constant that an `UPDATE` assigns to such a cell, in a row that it names by a unique key, is computed.

**Rejected.** Columns without rows failed `TestEqualWritesConflictOnlyIfComputedFromTheCell`, where the read is of another row. A busy table soon has all bits set, though. Counting every assignment would make each repeated backfill conflict.

**Cost.** Two nodes that set such a cell to the same number on purpose get an `update` conflict between equal values. Different numbers conflicted already.

**Test.** `TestNumberThatAnotherConnectionReadIsComputed`.

**Open.** A restart between the read and the write loses that memory, and a read on another node never enters it. The decrements then count once, without a conflict
(`decrement_read_before_restart_counts_once.py`).
For a read on another node, the writing nodes get identical inputs in two cases. A and B each show 10, and neither has answered a query of that cell:

| Case | Input of A, and of B | Required |
|---|---|---|
| Two clients read 10 on C, and each takes one | `UPDATE stock SET n = 9 WHERE id = 1` | A conflict |
| One script sets the number on both nodes | `UPDATE stock SET n = 9 WHERE id = 1` | None, as the test requires of the column `unread` |

Only C can tell them apart, and it need never sync again. So no rule on A and B is right in both; one could only give up that equal writes merge.

That proof does not cover a restart, because the node did get the read. Storing the read columns would cover it. There was no time to try that.

# Two decrements through a connection pool counted once

The manual stated it as a limit, and a reviewer, a model, listed it as a lost update. Each node read 10 on one connection, and wrote 9 on another.

**Fix.** A node remembers which numeric columns any query has read. A constant that an `UPDATE` assigns to one, in a row that it names by a unique key, is computed.

**Rejected.** Remembering rows for the whole node takes a shared write for each scanned row, and an application has read nearly every row that it updates anyway. Counting every assignment would make each repeated backfill conflict.

**Cost.** Two nodes that set such a cell to the same number on purpose get an `update` conflict between equal values. Different numbers conflicted already.

**Test.** `TestNumberThatAnotherConnectionReadIsComputed`.

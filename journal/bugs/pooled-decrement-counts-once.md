# Two decrements through a connection pool counted once

The manual stated it as a limit, and a reviewer, a model, listed it as a lost update. Each node read 10 on one connection, and wrote 9 on another.

**Fix.** A node remembers which numeric columns any query has read, and the rows in 65,536 bits for each table. A constant that an `UPDATE` assigns to such a cell, in a row that it names by a unique key, is computed.

**Rejected.** Columns without rows failed `TestEqualWritesConflictOnlyIfComputedFromTheCell`, where the read is of another row. A busy table soon has all bits set, though. Counting every assignment would make each repeated backfill conflict.

**Cost.** Two nodes that set such a cell to the same number on purpose get an `update` conflict between equal values. Different numbers conflicted already.

**Test.** `TestNumberThatAnotherConnectionReadIsComputed`.

**Open.** A restart between the read and the write loses that memory, and a read on another node never enters it. The decrements then count once, without a conflict
(`decrement_read_before_restart_counts_once.py`). The writing node sees what it sees of a repeated backfill. Storing the memory would cover a restart, and was not tried.

# The holder of `LOCK TABLES` deadlocked through a trigger

The stress tester, a model, found it. Its `INSERT` failed with error 1213 after 8 seconds, in which all writers stalled.

**Cause.** A waiting client held the lock of the trigger's table while it waited for the holder's, and the holder then needed that one.

**Fix.** A statement that has waited 50 ms for a lock releases those that it has taken, waits, and starts over. Unlike locking a trigger's tables in advance, that also covers cascades and procedures.

**Test.** `TestHolderWritesThroughTriggerWhileAnotherSessionWaits` in internal/sql/engine.

**Cost.** A statement that needs several contended tables can lose its position in their queues. Not measured.

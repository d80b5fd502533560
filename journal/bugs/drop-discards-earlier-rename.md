# A later drop silently removed a renamed table or column

The merge tester, a model, found it on running nodes. One node renamed a table to archive it, and a stale node dropped it later. The archive vanished,
with no conflict.

**Cause.** Replay reported only a change that came after the drop. A drop did not say which changes its author had seen.

**Fix.** A drop lists the IDs of those changes. Replay opens the same conflict for any other, in either clock order.

**Test.** `internal/testing/sim/testdata/concurrent_definitions`.

**Cost.** It is part of semantics version 3. A drop grows by about 20 bytes for each earlier change to its table. Drops of formats 1 and 2 have no
list, and open no such conflict.

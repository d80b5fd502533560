# `show` and `revert` loaded every version of a row

The stress tester, a model, found it. After 10,000 saves of a 200 kB document, showing a commit that changed another column took 2.1 GB, and `diff` 4.5 GB. Collection did the same for a row in a `delete` conflict.

**Cause.** Every reader of a row's history got all of its records with their values.

**Fix.** Beyond the first MiB of a row's archive, a record keeps its stamps but not its long values. The timeline reads one again when it returns that version, so no caller has to say in advance what it needs. One new caller took a value from the list of all versions, where it is still deferred; it now loads it. The case peaks at 383 MB. The tests of history, conflicts, branches and the simulator also pass with every archived value deferred.

**Test.** `TestLongRowHistoryIsReadWithoutItsValues` in internal/history.

**Cost.** The archive is still scanned once, and each version takes about 200 bytes. A read error in the second read is reported as a collected value.

# Overlapping copy migrations showed a deleted row

The merge tester, a model, found it on running nodes. One node created the new table between the other's copy and its drop. A copy that a branch merge
delivered was shown too.

**Cause.** A run began at the latest creation by any node, and only an insert by SQL strictly between the two clocks counted.

**Fix.** Runs that overlap begin at the first of their creations, and a merge's insert counts. Pairing each drop with its own creation was rejected:
the replay of schema commits does not know their ancestry.

**Test.** `internal/sim/testdata/copy_migrations`.

**Cost.** It is part of semantics version 3. A run that never drops the old table extends the later runs back to its own start.
A merge does not say which of its inserts came after the branch's migration, so one under a deleted key is hidden in a conflict too.

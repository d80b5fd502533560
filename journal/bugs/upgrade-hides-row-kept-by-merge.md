# The upgrade hid a row that a branch merge had kept

The history tester, a model, found it on running nodes, in an unreleased fix. The same history showed the row on the new release.

**Cause.** An insert of format 2 repeats a pending deletion in its own generation, which looked like a replacement of the moved row.

**Fix.** A pending version of a SQL write is no removal.

**Test.** `TestPendingRepeatOfWriteSuppressesNoRow`.

**Cost.** None known.

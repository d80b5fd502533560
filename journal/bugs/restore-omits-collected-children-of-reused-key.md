# `restore` omitted the collected children of a row whose key was reused

The intent oracle found it (`-survey policies`, seed 5000300). A visit was replaced, which deleted its sample, and its successor was deleted later. After `gc`, a late edit of the first visit opened a `delete` conflict.
`restore` returned the visit without its sample, and left no conflict.

**Cause.** A restore trusted that a parent with the record of its deletion also has those of its children. But `gc` keeps a key's whole history while one deletion of that key is unexpired, or in a conflict, and collected the sample.

**Fix.** The record proves that only if the key has had no other deletion. Otherwise a collected child of the same commit refuses the restore, and an open conflict makes `gc` keep all such children.

**Cost.** For a reused key, `gc` keeps more tombstones while the conflict is open, and a late restore needs a node that retains them.

**Test.** `internal/testing/sim/testdata/restores_of_reused_keys`.

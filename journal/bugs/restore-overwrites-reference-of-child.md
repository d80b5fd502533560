# `restore` overwrote a child's surviving reference

`TestWideIntentHistories` found it, and running nodes showed it too. A laptop gave a visit to another patient, and changed the first patient's code, while the
clinic deleted both rows. Restoring both put the visit under the first patient again, with no conflict.

**Cause.** Each restored child got its parent's new value, whatever it showed.

**Fix.** `ReattachChild` writes only a child that still shows the reference which the deletion removed.

**Test.** `internal/testing/sim/testdata/moved_parents`.

**Cost.** No format changes. Speed was not measured.

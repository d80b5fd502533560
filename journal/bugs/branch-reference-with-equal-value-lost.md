# A merge lost a reference that had the shown value

`TestWideIntentHistories` found it, and running nodes showed it too. A branch gave a sample to visit 2, while the node gave key 2 to the sample's present visit.
After the merge the sample belonged to the old visit, with no conflict. The same edit from another node was a `foreign_key` conflict.

**Cause.** The merge wrote a pending version, whose value equalled the shown one. The parents of pending versions are not compared.

**Fix.** The merge writes an acceptance that matches no parent, which is a `foreign_key` conflict. Comparing pending versions was rejected, since it would
change what stored rows show.

**Test.** `internal/testing/sim/testdata/moved_parents`.

**Cost.** No format changes. Speed was not measured.

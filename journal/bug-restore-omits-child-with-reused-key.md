# `restore` omits a child whose key was reused (open)

A model that corrected `restore` noticed it, and it repeats on running nodes. A patient's deletion cascaded to an allergy, and another
patient's allergy took that key. After `restore`, the first allergy is in no row and no conflict.

**Cause.** `cascade.Restoration` finds children only among rows that are deleted now.

**Fix.** None yet. It needs a search of earlier generations, a conflict that holds the earlier row, and a pin that keeps it from collection.

**Test.** `test/knownbugs/testdata/restore_omits_child_with_reused_key.py`, expected to fail.

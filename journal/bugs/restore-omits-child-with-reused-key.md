# `restore` omitted a child whose key was reused

A model that corrected `restore` noticed it, and it repeated on running nodes. A patient's deletion cascaded to an allergy, and another
patient's allergy took that key. After `restore`, the first allergy was in no row and no conflict.

**Cause.** `cascade.Restoration` found children only among rows that are deleted now.

**Fix.** The search also reads the earlier rows of each reused key from its history, and `gc` keeps those records. Such a child cannot be shown, so
the resolution writes its values as pending versions of the earlier row, which open conflicts. Its descendants would refer to the row that has the key
now, so they stay deleted or detached, and conflicts hold them too. Giving the values the current row's generation, as a revert does, was rejected:
a `max` column would show them.

The first version broke the revert of such a restore in 6 of 6,000 random histories: if the row that had taken the key was itself an orphan of the parent, it
kept that parent shown. A row for which the restore only proposed values now keeps no parent.

**Test.** `internal/testing/sim/testdata/restored_children`, and seed 1192 of `TestRandomHistories`.

**Cost.** `restore` and `gc` decode every child row whose key was reused, with its history. Speed was not measured.

**Open.** [A late laptop](late-restore-omits-child-with-reused-key.md) can lack every record of the child.

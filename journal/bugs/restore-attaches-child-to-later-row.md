# `restore` attached a child to another row

`TestWideIntentHistories` found it, and running nodes showed it too. The clinic added an invoice to Ann and deleted her, which set the reference to NULL. A
laptop had given her key to Bob. Restoring Bob gave him the invoice, with no conflict.

**Cause.** A restore reattached the children of all deletions of the key, and a commit gives each reference that it writes to the present parent.

**Fix.** If the deletion was of an earlier row with the key, the reference stays NULL and an `update` conflict holds the old one.

**Test.** `internal/testing/sim/testdata/moved_parents`.

**Cost.** That conflict also opens if a revert had brought the same row back concurrently with the deletion. Speed was not measured.

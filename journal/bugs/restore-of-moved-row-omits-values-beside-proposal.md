# Two resolutions lost the values of a moved row

Seed 44886 of `TestWideIntentHistories` found it; it was not run on nodes. One node restored a row that a deletion under its previous key hid, together with the parent of an earlier row
with its new key. Another node chose `keep`. The moved row's values were in no conflict.

**Cause.** A restore repeats the row's values, so that a concurrent deletion conflicts with them. It skipped that if it had written any value under the key, here those of the earlier row.

**Fix.** Only a value of the same generation counts.

**Test.** `TestWideIntentRegressions`.

**Cost.** Not measured.

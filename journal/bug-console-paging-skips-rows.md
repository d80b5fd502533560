# The console's pages skipped and repeated rows

**Found by** the console tester, a model.

**Symptom.** After a synced deletion on page 1, one row was never shown.

**Cause.** Pages were selected by offset.

**Fix.** Next and Previous continue at the primary key. A table without one, or with an ENUM, SET, BIT or floating-point key, still pages by
offset.

**Test.** `TestConsolePagesWithoutSkippingRows`.

**Cost.** The numbers of a page's rows are approximate after such a change.

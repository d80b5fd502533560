# An import skipped sparse rows above the header

**Found by** the second clients tester, a model.

**Symptom.** 3 of 4 rows were taken for a title.

**Cause.** Only a row with values in over half of the columns counted as data.

**Fix.** So does a row whose values all fit their columns, unless it is one text, and an earlier header. One text above the header cannot be
told from a title.

**Test.** `TestRefusesWhatItWouldChangeOrSkip`.

**Cost.** A title whose cells all fit the columns is refused.

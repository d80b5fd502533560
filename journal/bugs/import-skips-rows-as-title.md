# An import skipped rows as a title

**Found by** the workflows tester, a model.

**Symptom.** Of a sorted list of one column, the eight rows above the header were skipped, with exit status 0. So was a row with only a name.

**Cause.** Any record with one text counted as a title.

**Fix.** A record that has the header's field count, fits the columns and fills the required ones is refused, unless a blank row separates it from the header: sorting moves blank rows to the end. A shorter record with several values that fit, one of them no string, is refused too.

**Rejected.** Refusing every padded title, which is how a spreadsheet saves one.

**Test.** `TestRefusesWhatItWouldChangeOrSkip`, `TestReadsTitlesAndNumbersThatHaveOneReading`.

**Cost.** A padded title that could be a row needs a blank line below it.

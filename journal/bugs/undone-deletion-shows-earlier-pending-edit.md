# The revert of a deletion showed an edit that had lost

The intent oracle found it (`-survey mixed`, seed 12025769). A revert wrote a value to a deleted row, and `restore` left that value hidden in a conflict. The row was deleted again, and the revert of that showed the hidden value.

**Cause.** The value still had the flag of an edit that replaces a deleted row's value, which was meant for the first deletion.

**Fix.** The flag does not count if the row has returned since.

**Test.** That seed in `TestSurveyRegressions`.

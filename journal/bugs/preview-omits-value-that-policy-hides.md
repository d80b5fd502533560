# A merge's preview was blank although `latest` dropped the branch's edit

Found by the console tester, a model. The commit's page then said "Became a conflict", as it did for `ON UPDATE CURRENT_TIMESTAMP`, and no conflict was open.

**Cause.** A preview listed shown changes and opened conflicts, and such a value is neither. A commit's description took every pending version for a conflict.

**Fix.** A preview counts and lists each new value of a `latest` or `max` cell that is neither shown nor in a conflict. A pending cell names its policy. The ranking is unchanged, so a merge without a dry run gives no notice. The description uses the column's present policy.

**Test.** `TestConsolePreviewsAValueThatAPolicyDoesNotApply`.

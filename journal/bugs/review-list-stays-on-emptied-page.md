# An emptied last page of a review list said "20–20 of 20"

Found by the console tester, a model.

**Cause.** The page kept its offset after its last row was reviewed.

**Fix.** It moves to the last page that has rows.

**Test.** `TestConsoleLeavesTheEmptiedLastPageOfAReviewList`.

# The page of a row's old key said that the row was deleted

**Found by** the console tester, a model.

**Symptom.** After a primary key update, the page advised reverting a deletion, and did not name the new key.

**Cause.** A row's history did not report the move that its presence records.

**Fix.** A version in `GET /history` has `moved_to`, to which the page links.

**Test.** `TestConsoleNamesTheNewKeyOfARow`.

**Cost.** One more field in the API, and one row read for each key update in a timeline.

# An upsert of JSON `1.0` omitted the update time

Found by the clients tester, a model. An upsert that changed JSON `1` to `1.0` left the `ON UPDATE CURRENT_TIMESTAMP` column as it was.

**Cause.** The library compares the documents by value, and took the row for unchanged.

**Fix.** The test for text that changes only in case also compares the text of JSON values.

**Test.** `TestUpsertOfJSONNumberTypeSetsTheUpdateTime`.

**Cost.** Such an upsert formats each document of the row twice; not measured.

# A view of format 2 in a versioned comment failed

`TestObjectStoredAsWrittenWorks` found it. A view stored as `/*!50001 CREATE VIEW ... */` failed with error 1356.

**Cause.** `expandTableStatements` dropped the text after the last token, and so the end of the comment.

**Fix.** It keeps that text.

**Test.** `TestObjectStoredAsWrittenWorks`.

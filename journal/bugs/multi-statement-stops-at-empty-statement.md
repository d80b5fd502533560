# A request stopped silently at an empty statement

The clients tester, a model, found it. After `;;` or a comment before a semicolon, the client got only OKs and the rest did not run.

An empty statement returned no remainder. The parser now skips empty statements, and returns the remainder as it was written.

`TestRequestContinuesAfterEmptyStatement` and `TestParseReturnsEachStatementOfRequest` show it. No cost was measured.

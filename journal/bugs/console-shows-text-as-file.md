# A text in the form of a lazy reference showed as "File of 1.5 MB"

Found by the console tester, a model. The API writes a reference as a string.

**Cause.** The console recognized references by their form alone.

**Fix.** A result of SQL is always text. Elsewhere a visible reference costs one `HEAD /values`, and is text if its row has no such value.

**Test.** `TestConsoleShowsATextInTheFormOfAReferenceAsText`.

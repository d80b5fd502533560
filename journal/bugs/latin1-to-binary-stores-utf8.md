# `latin1` text became UTF-8 bytes in a binary column

Found by the clients tester, a model. An assignment or retype stored `C3A9` for `é`, where MySQL stores `E9`. Comparisons with binary values missed rows.

**Cause.** Text is stored as UTF-8, and only `CAST` and some functions encoded it in its character set.

**Fix.** Every conversion of text to binary encodes it, and a binary value assigned to a single-byte character set is decoded.
A retype keeps the stored bytes on every node, so it is refused with error 1235 if they differ in the two encodings.

**Test.** `TestConversionsApplyCharacterSet` and `TestRetypeBetweenLatin1AndBinaryRequiresASCII` in `internal/sql/engine`.

**Cost.** MySQL accepts that retype. A value that another node writes concurrently with an accepted retype still keeps its UTF-8 bytes.

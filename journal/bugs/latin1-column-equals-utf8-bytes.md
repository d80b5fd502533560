# A latin1 column equals a binary literal of its UTF-8 bytes

Found from a lead of a tester, a model, and confirmed against MySQL and MariaDB.

**Cause.** Not established. `BINARY 'café'` gives the right result.

**Fix.** A compared binary literal is decoded in the column's character set. For `LONGTEXT`, it must also be hidden from the plan builder, which retypes it.

**Test.** `TestBinaryLiteralHasCharacterSetOfColumn`.

# A built JSON document could overflow the stack

The access tester, a model, found it. Replacing a document's innermost element by the document, 24 times, ended the process.

**Cause.** The functions that build JSON bounded the result's length, but not its depth.

**Fix.** They refuse more than 10,000 levels, which is what JSON text can have, with error 3157. The check itself stops at that depth.

**Test.** `TestNestingOfBuiltDocumentsIsBounded` in internal/sql/engine.

**Cost.** None.

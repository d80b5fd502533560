# Two kinds of column declared the wrong character set

**Found by** the clients tester, a model.

**Symptom.** PyMySQL decoded a BIT as text. Under `character_set_results = NULL`, latin1 bytes were declared as UTF-8.

**Cause.** Every column that is not a binary string was declared in the session's character set.

**Fix.** BIT is binary, and an unconverted text has its own character set.

**Test.** `TestColumnsDeclareTheCharacterSetOfTheirBytes`.

**Cost.** None.

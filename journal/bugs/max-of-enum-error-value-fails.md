# `MAX` of an `ENUM`'s error value failed

Found by the clients tester, a model. `MIN` or `MAX` failed with error 1105 if its result was the empty value that `INSERT IGNORE` stores.

**Cause.** The result is found as text, and the empty text is no label.

**Fix.** The empty text becomes the error value again.

**Test.** `TestExtremaOfTheEnumErrorValue`.

**Cost.** None.

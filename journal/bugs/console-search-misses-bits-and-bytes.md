# The search missed the shown value of a BIT or binary column

**Found by** a developer of the console, a model, while testing the search.

**Symptom.** A `BIT` value shown as 53 was found by `5` and not by `53`. With its column selected, a binary value was not found by its `0xff41`.

**Cause.** The search read the bytes of both as characters, while a page shows a number and hexadecimal digits.

**Fix.** It looks in the number of a `BIT`, and in both the characters and the digits of a binary value.

**Test.** `TestConsoleSearchFindsBitsAndBytesAsShown`.

**Cost.** A search of a binary column also converts each value to digits; not measured.

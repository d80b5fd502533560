# "Correct" stored a member for a typed number

**Found by** a developer of the console, a model, while reading the checks of typed values.

**Symptom.** Typing 2 for an `ENUM('small', 'large')` stored `large`.

**Cause.** SQL reads a number that is no member of an `ENUM` or `SET` as an ordinal or a bit mask.

**Fix.** The dialog refuses a number that is not a member.

**Test.** `TestConsoleCorrectsARowOfEachKeyType`.

**Cost.** None.

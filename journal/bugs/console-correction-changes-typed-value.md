# "Correct" stored another value than was typed

**Found by** the console tester, a model.

**Symptom.** `12E4` became 120000, and `03/04/21` became 2003-04-21.

**Cause.** The text went to SQL, which rounds and guesses.

**Fix.** The dialog refuses a number that its column would round, and a date or time that is not in ISO form.

**Test.** `TestConsoleCorrectionStoresWhatWasTypedAndNamesChildren`.

**Cost.** None.

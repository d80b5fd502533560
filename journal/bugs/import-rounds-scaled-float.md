# An import rounded floats

**Found by** the clients tester, a model.

**Symptom.** 0.125 became 0.12 in a `DOUBLE(9,2)`, and 16777217 became 16777216 in a `FLOAT`.

**Cause.** Floats skipped the test of exactness.

**Fix.** The nearest DOUBLE to the text must fit the column exactly.

**Test.** `TestRefusesWhatItWouldChangeOrSkip`.

**Cost.** A file with more digits than a `FLOAT` holds is refused.

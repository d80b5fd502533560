# Go read a zero date as the year -1

**Found by** the clients tester, a model.

**Symptom.** A prepared query returned -0001-11-30.

**Cause.** The library sent fields of zeros instead of the form without fields.

**Fix.** A zero date reaches it as empty text, for which it sends that form.

**Test.** `TestEarlyAndZeroDatesReachTheDriver`.

**Cost.** None.

# The API stored U+FFFD for text that was not UTF-8

**Found by** the clients tester, a model.

**Symptom.** A windows-1252 client's `Bjørn` lost its letter, with status 200.

**Cause.** `encoding/json` replaces invalid bytes and lone surrogates.

**Fix.** A body must pass `jsontext`'s validation, which also refuses a repeated member.

**Test.** `TestEndpointsRefuseInputsThatTheyDoNotTake`.

**Cost.** A body is read twice; a test dependency is now one of the binary.

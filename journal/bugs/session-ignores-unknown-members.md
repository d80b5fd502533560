# POST /session ignored unknown members

**Found by** the clients tester, a model.

**Symptom.** A line with `statement` instead of `sql` got a successful summary.

**Cause.** Its lines had their own decoder.

**Fix.** They use that of the other endpoints.

**Test.** `TestEndpointsRefuseInputsThatTheyDoNotTake`.

**Cost.** Not measured.

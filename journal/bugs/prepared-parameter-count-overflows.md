# 65,529 or more parameters close the connection

A reviewer, a model, found it on running nodes.

**Cause.** The protocol library computes the length of the NULL bitmap in 16 bits.

**Fix.** For these seven counts, `prepareReader` collects the request and binds the parameters with the library's decoder of single values.

**Rejected.** Refusing above 65,528 is clear, but programs that size their batches by the documented 65,535 reach exactly these counts.

**Test.** `TestExecutionTakesTheGreatestParameterCounts`.

**Cost.** Such a request is held in memory twice, and the code links to an unexported function of the library. A client that sends such an execution
while the last one of that statement still runs can lose its connection.

# `meshdb sql` hung if its node exited while it connected

**Found by** the clients tester and the operator tester, both models.

**Symptom.** The process waited for ever, without a socket.

**Cause.** Go's transport reports a lost connection only after its read of the request body returns, and the session's body was idle.

**Fix.** Until the response arrives, the client writes a blank line twice a second, which the node skips.

**Test.** `TestSessionFailsIfItsConnectionEndsBeforeTheResponse`.

**Cost.** None.

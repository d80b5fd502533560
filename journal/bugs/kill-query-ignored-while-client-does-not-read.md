# A client that stopped reading ignored `KILL QUERY`

The stress tester, a model, found it. Four suspended clients kept their sorts' memory, so other statements failed with error 1038 for good.

**Cause.** The write to the socket had no deadline, and ignored the statement's context.

**Fix.** If a write is still blocked 2 seconds after its statement was cancelled, the node closes the connection, since a partly sent row cannot be followed by an error. The same holds for a session or export over HTTP.

**Test.** `TestKillEndsQueryWhoseClientDoesNotRead` in internal/sql/engine.

**Cost.** Such a client loses its connection and its open transaction. Without a `KILL` there is still no timeout, which would break a pager.

# `GET_LOCK` ignored `KILL QUERY`

The access tester, a model, found it. A session that waited for a named lock went on waiting.

**Cause.** go-mysql-server polls the lock without checking its context.

**Fix.** meshdb repeats an attempt that does not wait, and checks the context in between.

**Test.** `TestKillEndsWaitForNamedLock` in internal/sql/engine.

**Cost.** A waiter notices a free lock within 1 ms instead of 0.1 ms.

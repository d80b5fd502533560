# A restarted statement keeps a named lock

The SQL tester, a model, called `GET_LOCK` in a trigger of a write that restarted on a later snapshot. The lock was taken twice, so the client's one `RELEASE_LOCK` left it held.
A restart for a stale locked row always did that; one for a changed lookup now does too.

**Not fixed.** A restart undoes user variables, and no named lock. Releasing each lock of the discarded attempt is wrong if that attempt has released it already, so the session must count
`RELEASE_LOCK` too. The lock is freed when the connection closes, or by `RELEASE_ALL_LOCKS()`.

**Test.** `restarted_statement_keeps_named_lock.py` in test/knownbugs, which is expected to fail.

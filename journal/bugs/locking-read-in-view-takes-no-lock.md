# `FOR UPDATE` in a view was ignored

Found by the clients tester, a model. `COMMIT` succeeded although the row had changed.

**Cause.** Only a statement's own text decides whether it locks.

**Fix.** A new view with the clause is refused, except from a dump. An existing one still ignores it.

**Test.** `TestViewWithALockingReadIsRefused`.

**Cost.** That refusal.

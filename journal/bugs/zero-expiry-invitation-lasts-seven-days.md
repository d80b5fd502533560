# `invite --expires 0s` gave seven days

Found by the operator tester, a model. 

**Cause.** Zero stood for an absent lifetime.

**Fix.** A lifetime that is given must be positive.

**Test.** An assertion in `test/e2e/membership_test.go`.

**Cost.** A request with a zero `lifetime` must omit it.

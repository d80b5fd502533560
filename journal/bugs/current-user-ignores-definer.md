# CURRENT_USER() ignored the definer

The clients tester, a model, found it. In a definer's function, view or trigger it returned the caller.

**Cause.** go-mysql-server has one function for it and `USER()`, which reads the session's account.

**Fix.** `currentUserFunction` replaces it, and the parser puts a view's definer in place of the call. An object of formats 1 to 4 keeps the caller, because the upgrade would otherwise
change a row filter or an audit column silently.

**Left.** An `INVOKER` view or function inside a definer's view returns the caller; MySQL returns that definer.

**Test.** `TestCurrentUserIsTheDefiner`.

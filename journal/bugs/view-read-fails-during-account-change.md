# Reading a view failed during an account change

Found by the access tester, a model. An account with `SELECT` on only a view got error 1142 now and then, while another account was changed.

**Cause.** go-mysql-server makes a view's tables visible by a temporary set of privileges, and drops that if the grant tables change meanwhile.

**Fix.** A set that is loaded during a command keeps the visibility of the one that it replaces. Visibility allows no read or write, and the next command starts anew.

**Test.** `TestViewIsReadDuringAnAccountChange` changes an account inside the binding.

**Cost.** None.

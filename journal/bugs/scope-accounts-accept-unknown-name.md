# A scope's account list accepted an unknown name

Found by the console tester, a model. A typing error so ended the intended account's logins on the scope's laptops.

**Cause.** The names were not looked up.

**Fix.** A name must be that of an account, or be in the list already. A script must now create its accounts first.

**Test.** `TestScopeCommandAndAPI`.

# A new account got the password of its dropped namesake

Found by the access tester, a model. One administrator dropped `locum` and created it for another person, while another changed the first
holder's password. The first holder got the new grants.

**Cause.** An account was identified by its name alone.

**Fix.** Creating a dropped name starts a random generation, which is part of the password's key, and a new grant version. A session keeps
the generation that it logged in with, and gets error 1045 once that or its account is gone.

A branch records the generation of its creator too.

**Test.** `TestNewAccountGetsNothingOfItsDroppedNamesake`, `TestNewAccountGetsNoBranchOfItsDroppedNamesake`.

**Cost.** New kinds of account setting in format 3.

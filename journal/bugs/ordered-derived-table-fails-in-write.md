# A condition on a sorted alias of a derived table failed

Found by the clients tester, a model. Error 1105 came in writes and queries.

**Cause.** The analyzer replaced one of two nested aliases, and moved the condition below the other.

**Fix.** Conditions stay outside such a derived table.

**Test.** `TestConditionOnASortedAliasOfADerivedTable`.

**Cost.** That table is computed whole; not measured.

# A dump changed a label with a backslash

Found by the clients tester, a model. The tester also saw that a dump of the greatest `FLOAT` fails to load with error 1264; that was not tried.

**Cause.** The library escapes only quotes.

**Fix.** A shown `ENUM` or `SET` has its backslashes doubled.

**Test.** `TestShownDefinitionKeepsABackslashInALabel`.

**Cost.** None.

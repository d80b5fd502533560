# LIKE with an empty ESCAPE panicked

The review tester, a model, found it. The library takes the first character of the escape.

An empty one now means none, also as a parameter, and one that reads a column fails with error 1210.

`TestEveryEntryPointReadsTokensAsMySQL` shows it. No cost was measured.

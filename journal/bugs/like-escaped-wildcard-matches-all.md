# An escaped wildcard in LIKE matched any text

The SQL tester, a model, found it. `DELETE ... WHERE name LIKE '%\%%'` deleted every row, because the literal lost its backslash.

vitess's tokenizer has other rules than MySQL's, and only one entry point corrected part of them. `syntax.NormalizeText` now rewrites the text by MySQL's rules inside the one parser that statements, `PREPARE`, views and routines share.

`TestEveryEntryPointReadsTokensAsMySQL` and `TestNormalizeText` show it. The cost is one more pass over each statement that is parsed; not measured.

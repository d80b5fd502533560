# Two minus signs in PREPARE removed the WHERE clause

The clients tester, a model, found it. Dynamic SQL with `50--5 WHERE id = 1` changed every row.

vitess's tokenizer has other rules than MySQL's, and only one entry point corrected part of them. `syntax.NormalizeText` now rewrites the text by MySQL's rules inside the one parser that statements, `PREPARE`, views and routines share.

`TestEveryEntryPointReadsTokensAsMySQL` and `TestNormalizeText` show it. The cost is one more pass over each statement that is parsed; not measured.

# An executable comment ran whatever its version

The clients tester, a model, found it. `/*!99999 + 1 */` ran, and a sixth digit was code.

vitess's tokenizer has other rules than MySQL's, and only one entry point corrected part of them. `syntax.NormalizeText` now rewrites the text by MySQL's rules inside the one parser that statements, `PREPARE`, views and routines share. It unwraps a comment up to version 8.0.31, and drops any other.

`TestEveryEntryPointReadsTokensAsMySQL` and `TestNormalizeText` show it. The cost is one more pass over each statement that is parsed; not measured.

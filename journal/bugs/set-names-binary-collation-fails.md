# `SET NAMES binary COLLATE binary` failed

It was a tester's lead, which a model confirmed against MariaDB. The statement gave a syntax error.

**Cause.** The clause is rewritten as an assignment, in which `binary` is an operator.

**Fix.** The rewrite quotes that name. MariaDB's `uca1400` collations, which MySQL lacks too, are still refused, now with MySQL's error 1273 instead of 1105.

**Test.** `TestSetNamesReadsItsCollation`.

**Cost.** None.

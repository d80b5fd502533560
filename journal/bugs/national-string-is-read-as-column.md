# `N'text'` was read as a column

A lead of a tester, a model. `SELECT N'x'` failed with error 1054, or returned the column `n` under the alias `x`.

**Cause.** The parser lacks the prefix.

**Fix.** The prefix is removed before parsing, since all text is Unicode.

**Test.** `TestNationalStringIsNoColumn`.

**Cost.** None.

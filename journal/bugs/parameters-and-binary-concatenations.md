# Three results depended on the form of an operand

**Found by** the clients tester, a model.

**Symptom.** `ORDER BY ?` sorted by a position. A BLOB parameter was compared with a text column by bytes if the statement began with a comment. `GROUP_CONCAT` and `ELT` of binary values were text, and so ignored case.

**Cause.** A placeholder counted as a literal position. A statement without a template bound its BLOB as a variable, which did not yield to a column. The library declares those results as text.

**Fix.** A placeholder is a constant, a BLOB parameter yields as a binary literal does, and `KeepBinary` declares the results, also of `MAKE_SET` and `EXPORT_SET`.

**Test.** `TestParametersAndConcatenationsKeepTheirMeaning`.

**Cost.** MariaDB's `ORDER BY ?` no longer sorts. `ELT` still refuses bytes that are not UTF-8.

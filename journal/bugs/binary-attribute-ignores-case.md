# `VARCHAR BINARY` ignored case

**Found by** the workflows tester, a model.

**Symptom.** An upsert of `AB3X` overwrote the row `aB3x`.

**Cause.** The library drops the attribute unless the column or its `CREATE TABLE` names a character set. That had no effect while the default collation was binary.

**Fix.** The column gets the character set of its table or database before binding, on a copy of the syntax.

**Test.** `TestBinaryAttributeGivesTheBinaryCollation`.

**Cost.** A column that format 4 created keeps its collation, because nothing records the attribute. The changelog says how to convert it.

# A `UNION` with a `BOOLEAN` was declared as one

The clients tester, a model, found it on running nodes. JDBC read 5 as true. It was a regression of [the column definitions](column-definition-omits-origin.md).

**Cause.** A set operation or choice keeps its first operand's type.

**Fix.** Only the unchanged column of one table has length 1.

**Test.** `TestColumnDefinitionsNameTheirOrigin`.

**Cost.** None.

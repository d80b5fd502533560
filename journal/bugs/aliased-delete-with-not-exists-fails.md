# An aliased `DELETE` with `NOT EXISTS` failed, or deleted another row

The SQL tester, a model, found error 1105 on running nodes. The test of the first fix showed the worse form, which format 2 has too:
`DELETE t FROM t a JOIN t ON ... WHERE NOT EXISTS (...)` deleted the row of `a`.

**Cause.** The library finds a target's columns by its alias. The projection of an anti-join names them by their table.

**Fix.** Projections below such a `DELETE` name every column by its alias. The first attempt renamed only the targets' columns.

**Test.** `TestAliasedDeleteWithAntiJoin`.

**Cost.** None was measured.

# A statement kept every warning

The access tester, a model, found it. Comparing text with a number in a join, or `INSERT IGNORE` of many duplicates, grew the node without a bound.

**Cause.** The session appended each warning, with the whole value that it quotes, outside the memory budget.

**Fix.** A session keeps 1,024 warnings of at most 512 bytes, as MySQL does, and counts the rest.

**Test.** `TestWarningsAreBounded` in internal/sql/engine.

**Cost.** `SHOW WARNINGS` lists only the first 1,024.

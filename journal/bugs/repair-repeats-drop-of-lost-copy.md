# `repair` repeated a drop whose copy was lost

An operator tester, a model, noted it, and it repeated on running nodes. The log record of `CREATE TABLE ... AS SELECT` was damaged. `repair` committed the following `DROP TABLE`
again, so no node showed either table.

**Cause.** Each readable commit was repeated, whatever had been lost before it.

**Fix.** After a lost or incomplete commit, `repair` omits the drop of a table or column that existed then, with its erasure, and lists the commit as lost or incomplete.
It still repeats a drop that a later commit undoes, or whose name one uses again, and `DROP DATABASE`. A revert undoes those.

**Test.** `TestDropAfterALostCopyIsNotRepeated`. The erasure was tried on running nodes only.

**Cost.** What a lost commit did is unknown, so an unrelated drop must be entered again too.

# The column attribute KEY created no primary key

The review tester, a model, found it. The table accepted duplicates.

The library tests only for `PRIMARY KEY`. `KEY` now becomes that, and a second primary key fails with error 1068.

`TestColumnAttributeKeyIsPrimaryKey` shows it. No cost was measured.

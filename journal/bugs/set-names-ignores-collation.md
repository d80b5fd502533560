# SET NAMES ignored COLLATE

The clients tester, a model, found it. Literals kept the character set's default collation.

vitess drops the clause. `NormalizeText` turns it into an assignment of `collation_connection`.

`TestSetNamesAppliesCollation` shows it. No cost was measured.

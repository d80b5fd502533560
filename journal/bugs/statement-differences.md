# Single statements that differed from MariaDB

The SQL tester, a model, found 33 by comparing statements with MariaDB. All were silent. Those of joined writes have their own
entries. The cost of these fixes was not measured.

| Fault | Cause and fix | Test |
|---|---|---|
| `(SELECT UUID())` ran once | The library does not mark the subquery volatile; the planner does. | `TestRandomSubqueryRunsForEachRow` |
| A strict write stored a failed conversion | Only a division by zero was an error; now each warning of a lost value is. The first attempt also failed inserts whose generated column warns, which a synced row cannot, so those are exempt. | `TestStrictWriteFailsIfExpressionLosesValue` |
| An upsert read its query's column in the table's type, or from a table of the same name | It now reads the query's own row. | `TestUpsertReadsColumnsOfItsQuery` |
| A change of case kept `updated_at`, and did not cascade | Both compared by collation, and now compare bytes. | `TestUpsertStampsChangeOfCase`, `TestChangeOfCaseCascades` |
| A view's `*` followed changes of its table | It is expanded when the view is created. One that cannot be bound alone, and older views, keep it. | `TestViewKeepsTheColumnsOfItsStars` |
| A view in another database, a foreign key and `EXECUTE` used the wrong database | The first is refused; the others use the table's and that of `PREPARE`. | `TestObjectOfBranchWorksAfterMerge`, `TestForeignKeyRefersToDatabaseOfItsTable`, `TestExecuteRunsInDatabaseOfPrepare` |
| `other.t` read a common table expression `t`; `other.t.*` read two tables | The library ignores the qualifier. Both are refused. | `TestQualifiedTableIsNotMistakenForItsNamesake` |
| `RETURNING` of an upsert or `REPLACE`; `CHECK` in `CHANGE`; `lc_time_names` | Refused. | `TestUnimplementedSyntaxIsRefusedBeforeAnyChange`, `TestVariableWithoutEffectIsRefused` |
| `tx_read_only` was ignored | It and `tx_isolation` are now synonyms. | `TestVariableSynonymsAgree` |
| A procedure ignored `AND CHAIN` and `CONVERT TO` | They are now in the tree. | `TestOnlyKeywordsChainTransaction`, `TestOnlyKeywordsConvertColumns` |
| A trigger's handler undid a whole `CALL` | The savepoint is now around each statement inside it. | `TestHandlerKeepsFinishedStatementsOfCall` |
| A date became a `DATETIME(6)` in a recursion or a variable | The planner restores the type, and a variable gets the text. | `TestDatesKeepTheirType` |
| `CREATE TABLE ... SELECT` changed a date's or `TIMESTAMP`'s type | It took the types before the planner had corrected them, and in the session's zone. | `TestCreateTableFromQueryKeepsTypesAndDefaults` |
| A `UNION` with a literal lost the column's collation | A literal now has its own coercibility. | `TestUnionWithLiteralKeepsCollation` |
| `JSON_TYPE(NULL)` was the text `NULL` | It is NULL. | `TestJSONFunctionsFollowMySQL` |

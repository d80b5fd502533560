# FLUSH TABLES WITH READ LOCK did nothing

The clients tester, a model, found it. A backup script got an inconsistent copy.

The parser accepts the clause and no later stage read it. `syntax.CheckSupport` now allows only the fields of the tree that `supported_fields.go` lists, and refuses the rest with error 1235 before a statement commits or changes anything. `FLUSH` and `ANALYZE TABLE` also commit the open transaction now.

`TestUnimplementedSyntaxIsRefusedBeforeAnyChange` shows it, and `TestEachFieldIsClassifiedOnce` keeps the list complete. The cost is one more pass over each tree; not measured.

# DELETE of one partition deleted every row

The SQL tester, a model, found it. `PARTITION BY` and `PARTITION (p)` were both accepted.

The parser accepts the clause and no later stage read it. `syntax.CheckSupport` now allows only the fields of the tree that `supported_fields.go` lists, and refuses the rest with error 1235 before a statement commits or changes anything.

`TestUnimplementedSyntaxIsRefusedBeforeAnyChange` shows it, and `TestEachFieldIsClassifiedOnce` keeps the list complete. The cost is one more pass over each tree; not measured.

# A scoped laptop said that no row refers to a patient

Found by the console tester, a model. Her rows were in `full_only` tables, which were listed with 0 rows.

**Cause.** `GET /tables` did not say which tables the node lacks.

**Fix.** It has `outside_scope`. The list of tables and the related rows say so.

**Test.** `TestConsoleNamesTheTablesThatAScopedNodeLacks`.

# A grant on a view read the dropped table of that name

The privileges tester, a model, copied and dropped `patients`, and gave its name to a view that omits rows and columns. `SELECT` on the view then read the old table by `AS OF`, the feed and `mesh_conflicts`.

**Cause.** A dropped table was covered by the grants on its last name, whatever had that name now.

**Fix.** Once another table or a view has the name, the dropped table needs `SELECT` on its database. That remains so after the drop of that table or view, whose grants outlast it.

**Cost.** A feed reader with only a table's grant gets an expired cursor if it has unread changes of a table that was dropped and created again.

**Test.** `TestGrantOnNewHolderOfNameHidesDroppedTable` in internal/sql/engine.

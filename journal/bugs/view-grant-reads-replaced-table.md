# A grant on a view read an earlier table through AS OF

The clients tester, a model, found it. After a raw table was renamed and an anonymized one took its name, an account with `SELECT` on the view read the raw rows by `AS OF`.
So it did after a drop of the table, and after a column was renamed and added again, also on its older branch.

**Cause.** A view counted as unchanged, and lent its definer's privileges, if its text was.

**Fix.** `AS OF` uses the rule of [a branch](grant-opens-older-inner-view.md), which now also compares the identity of each column that the view names.

**Cost.** After a migration that replaces a table or a used column by a copy, reading the view's earlier past needs `SELECT` on what it read.

**Test.** `TestGrantOnViewCoversOnlyItsPresentTablesAndColumns`, and `fixed/view_grant_reads_earlier_table_as_of.py`.

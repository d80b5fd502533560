# A view needed a current database

Found by the access tester, a model. `SELECT * FROM main.v` failed with error 1046 in a session without a current database. Its fixer found
that `information_schema.views` also omitted views of other databases than the current one.

**Cause.** go-mysql-server looks up the current database before it binds a view, and binds every row of that table there.

**Fix.** Such a statement is bound with `information_schema` as its current database, and the table is read once in each database. The first
attempt made `DATABASE()` return that name, because the analyzer folds the call; it is now bound as NULL.

**Test.** `TestViewIsIndependentOfTheCurrentDatabase`.

**Cost.** One more walk of the syntax tree in a session without a current database; not measured.

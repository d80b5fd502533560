# "Show the record as of" omitted and repeated rows

Found by the console tester, a model.

**Cause.** It followed only the present foreign keys to primary keys, excluded only a row's ancestors, and used the row's present key.

**Fix.** It follows every foreign key, shows each row once, names the tables whose foreign key is dropped, and undoes later key updates.

**Test.** `TestConsoleShowsEachPastRowOnceOrNamesItsTable`.

# An upsert ignored `VALUES(table.column)`

Found by the clients tester, a model. The statement read the existing row, and stored nothing. Drizzle ORM sends this form.
In a subquery, `VALUES(id)` read the subquery's own `id`.

**Cause.** The library points only an unqualified name outside a subquery at the inserted row.

**Fix.** The qualifier is checked and removed. `VALUES()` in a subquery is refused, as in MariaDB; naming the inserted row there failed in the library.

**Test.** `TestUpsertReadsTheInsertedValueOfAQualifiedColumn`.

**Cost.** That refusal.

# `CREATE TABLE ... SELECT` omits `ON UPDATE`

Found by the SQL tester, a model. A copy's modification time stops, unless the query is `SELECT *`. Comments are omitted too.

**Cause.** The library copies only the type, nullability and default.

**Cost.** One migration has two definitions, and so a `schema` conflict, if it runs under both format 3 and format 4.

**Fix.** A column that shows a stored one unchanged copies both.

**Test.** `TestCreatedColumnKeepsOnUpdateAndComment`.

# The SQL of existing applications

Installers of real applications stopped on `FULLTEXT`, `LOAD DATA LOCAL` and small gaps in the grammar, and `LIKE 'smi%'` missed Smith. Each feature is compared with
MariaDB 10.11 by a script in `test/mysql`. Times below are the server's CPU time, from single runs on a busy machine, for 100,000 rows of 12 words.

## The default collation

Changing the library's default would have changed the meaning of every stored type without `COLLATE`. So the empty name still means `utf8mb4_0900_bin`, and a new
database names its collation. The connection's default had to change too: a user variable or `CAST` has the coercibility of a column, and at a tie the binary
collation wins, so `surname = @name` would have stayed case-sensitive. A connection that starts in a binary database keeps the binary collation.

The change exposed three faults: `SHOW COLUMNS` appended `COLLATE` to each type, `CREATE DATABASE ... COLLATE` warned that it was unsupported, and `IN` of
collated text compared each element. With 500 elements and no index that took 3.37 s, against 0.17 s for binary text. A hash test before the equalities, which remain
for index ranges, takes 0.09 s. An index on collated text still cannot cover a query.

The random comparison has a table in this collation, with `ß` and `æ`, against MariaDB's `utf8mb4_uca1400_nopad_ai_ci`.

## Grammar

Syntax with a synonym in MySQL is replaced token by token after a failed parse, so the result can be stored. That missed `SELECT SQL_BUFFER_RESULT a`, which parses as
a variable with an alias and returned 0; it is removed in normalization. A function is parsed as a procedure with one more parameter. vitess has no character set in a
parameter, and every dump of a text function has one.

The clauses of `ALTER TABLE` still run one at a time, but each waits for those that free its name or provide its columns. Waiting only for later clauses failed on
`ADD a AFTER new, ADD b AFTER a, CHANGE old new`.

A foreign key's implicit index could be a real one, as in MySQL. That changes what concurrent migrations conflict on, and MySQL also drops such an index silently.
Instead, `DROP INDEX` accepts the name of a present or former key. Only `SHOW INDEX` lists it. A second drop first succeeded too. The first is now stored as the creation
and drop of an index with that name, which needs no new kind of schema change in merges and reverts.

## Full-text search

The library keeps an index in extra tables with shared word counts, which would conflict at every merge. A derived inverted index would add a key per word to each
fold. The index is therefore only a declaration, outside `Table.Indexes`. A word takes 0.44 s, a prefix 0.73 s and a ranked search 0.71 s; `LIKE '%word%'` takes 0.71 s.
InnoDB finds nothing for `+is +wound`; this ignores the short word, since applications put `+` before each word that a user types.

## Views

Joining the view to its table by primary key would let the library resolve names, but makes the hidden columns visible and each name ambiguous. So the syntax is
rewritten. The statement is first bound against the view itself, which refuses a hidden column. A check option reuses the plans of triggers: updating all rows takes
2.16 s through a checked view, and 2.30 s directly. A write to a view is planned each time.

## Functions

A call runs like a trigger. Whether a query writes is known only once its views are bound, so it starts as a read, and starts again as a write if it bound such a function.
An arithmetic function takes 5.6 µs a call. `RETURN (SELECT ... WHERE id = n)` took 595 µs, because an uncorrelated subquery keeps its result in the plan and was planned for each call.
As a query of its own it takes 11 µs. A subquery elsewhere in a body, and a statement that calls another function, are still planned for each call.

## LOAD DATA LOCAL

Inserting while the client sends would hold row locks at the client's pace, and could not run again after a lost race. The file goes to a temporary one, and then into
`INSERT`s of 1,000 rows. 100,000 rows take 4.2 s and a peak of 304 MiB, and 1,000,000 take 44 s and 339 MiB. The library's reader was not usable: the packets pass
`prepareReader`, which takes sequence number 0 for a command. A wrong guess: "bad connection" in the tests was no fault of the server; the Go driver closes its connection after any failed load.

## Labels and the YEAR 0

Existing checks and generated columns must keep their results. They already had a version for named collations, which dumps preserve, so that version now also covers an
expression that reads a `YEAR`, `ENUM` or `SET`. It covers `CAST(0 AS YEAR)` too. That was thought to lack only the version, but the library's cast returns another Go type, so its text was `0` in queries as well.

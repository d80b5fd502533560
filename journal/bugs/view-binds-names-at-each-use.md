# A schema change gave the names in a view another meaning

The clients tester, a model, found it. After `RENAME COLUMN clinic TO home_clinic` on `staff`, the filter `clinic IN (SELECT clinic FROM staff ...)` of a view
compared a patient's clinic with itself, and a nurse read and overwrote every patient. `ADD COLUMN` emptied a view with `NATURAL JOIN`, changed a `GROUP BY` of
an alias, and made a join ambiguous. `SELECT *` of one view was not expanded, so replacing that view swapped and disclosed columns.

**Cause.** The catalog stored the text as written, and the plan builder bound it at each use. Only stars were expanded, by a probe that could fail silently.

**Fix.** `syntax.ResolveView` edits the text at creation, as MySQL does: it qualifies each column, expands each star, turns `USING` and `NATURAL` into `ON`, and replaces
an alias that a column could capture by its position or expression. The text is all that sync, a merge or a dump carries, so no order of changes matters. A missing column gives
error 1356. A view of formats 1 to 4 gets the same edit at its first use, by the columns that replay recorded at its creation. Replay cannot tell an earlier rename from a concurrent one,
so a former name of an inner table still means that table, and the view fails. Triggers and routines bind at each run in MySQL too, and are unchanged.

**Failed attempts.** vitess's tree has no offset for a name, and its printer drops clauses; the tokens are found by parsing the text again with their index in the letter case.
Its offsets of a select list depend on lookahead, and first put an alias on the wrong column. The lexer hid a table's name after a quote in a `//` comment of format 2.

**Left as in MySQL.** An alias of an aggregate that a subquery names, or of `RAND()` inside a sort expression, stays a bare name. A qualified name whose column is gone can find an
enclosing table with the same alias. For a view of formats 1 to 4, a concurrent `ADD COLUMN` that replays before it counts as seen.

**Cost.** `CREATE VIEW` parses its text about ten more times. `SHOW CREATE VIEW` shows the edited text. Equal statements on nodes of formats 4 and 5 give different texts, and so a conflict.
An old view that had adapted to a schema change now fails with 1356.

**Tests.** `TestViewKeepsItsResultAfterSchemaChanges`, `TestViewFailsWithoutItsColumn`, `TestLegacyViewOfUnknownMeaningFails`, `TestResolvedNamesChangeNoConformanceQuery`.

**Regression.** The tester of locks, a model, found that a view which selects the inner side's column of `USING` and groups by its bare name grouped by the outer side's. Such a key is now stored as its position.
That tester also showed two names that an added column still captures (`open/view_names`). Neither has a qualified form: one needs a derived table, and the other a new table alias.
`CREATE VIEW` now refuses both with error 1235 and that remedy (`TestViewWithCapturableNameIsRefused`). It stays open for a view of formats 1 to 4 or from a dump, which a refusal would make unreadable or
keep from loading. Replacing the subquery's table by a derived table would cover those; it was not built, since `restrictDerivedTables` skips subqueries, so a lookup could become a scan for each row.
`CREATE VIEW ... AS TABLE t` was refused, because it has no star; it is now read as `SELECT * FROM t`.

**Regressions of the refusal.** The statements tester, a model, found that a dump with `--compact` did not load, since it lacks the settings that mark a dump. The variable `@saved_col_connection`, which a dump sets before
each view, now marks it too. `k AS k` was refused for a subquery of `HAVING`, and is now qualified like a plain `k`. The scripts are `fixed/compact_dump_of_view_does_not_load.py` and
`fixed/view_refuses_alias_of_same_column.py`. The refusal of the aliases `T` and `t` stays: aliases ignore case, and without it an added column changed that view's rows.

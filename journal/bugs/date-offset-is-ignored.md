# An offset in date text was ignored

Found by the clients tester, a model. `CAST` stored the wrong time for `'2024-01-31 11:00:00+02:00'`.

**Cause.** The parser ignores what follows the seconds, as MariaDB's does.

**Fix.** `CAST` and functions convert to the session's zone, as in MySQL. The first version converted in comparisons too, where MySQL 8.4 does not; the SQL tester, a model, showed that a `DATE` then missed its local midnight. Checks and generated columns keep their results, which are replicated.

**Test.** `TestOffsetInDateTextIsConvertedToTheSessionZone`.

**Cost.** One more pattern match for each conversion of text; not measured.

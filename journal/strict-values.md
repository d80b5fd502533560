# Values that MySQL's strict mode refuses or converts

## Problem

The manual listed four cases in which a write was accepted and stored something else than MySQL would: a division by zero,
the attributes `UNSIGNED` and `(M,D)`, a character outside the column's character set, and a `TIMESTAMP` under any `time_zone`.

## Division by zero

Wrapping each `/`, `DIV` and `%` in a check would miss defaults and generated columns, and go-mysql-server derives a quotient's
scale from the concrete types of the nodes around it. But every operator raises warning 1365. The session counts those, and a strict
write without `IGNORE` fails if the count rose. The price is that the statement runs to its end before it is undone.

The library's default `sql_mode` lacks `ERROR_FOR_DIVISION_BY_ZERO`, so strictness alone decides. A `CHECK` is evaluated outside
the session, because merges evaluate it too; there a division by zero stays NULL, which passes.

## Column attributes

- **A hidden `CHECK`** cannot round, and would have to follow every `MODIFY`.
- **An own `sql.Type` everywhere** fails, because the library recognizes `DECIMAL` and `FLOAT` by their concrete types.
- **Chosen:** a wrapper that exists only in DDL and `SHOW` carries the attributes into the type's text. `value.Type` enforces them,
  so imports, cascades and merges with a concurrent change of type do too. Index lookups use the type without limits, or
  `dose = 1.26` would be rounded to a key that exists.

## TIMESTAMP

The table converts at its boundary: rows, index bounds and literal defaults. The library sees only the session's time, so no
function or comparison needs to know. Under an offset the column is typed `DATETIME`, since `'1970-01-01 00:00:01'` UTC is in 1969
to a session in the west, which the library's `TIMESTAMP` refuses to print.

That works only while the conversion keeps values distinct and in order. In a zone with daylight saving time, two instants
share a local time once a year: an `UPDATE` would find the wrong row by such a primary key, and a merge join would miss matches.
So such a zone is refused for a table with a `TIMESTAMP`. MySQL refuses every named zone until its zone tables are loaded.

`SYSTEM` therefore cannot be the host's zone. A default of `'+00:00'` was considered, but the library's `NOW()` converts from the
host's offset, which it formats wrongly for -03:30, and looks for a zone file at each call. The program sets `time.Local` to UTC
instead, and keeps the host's zone for what the command line prints. `CURDATE()` ignored `time_zone` and was replaced.

# Reading and writing CSV

## Problem

Clinics keep data in spreadsheets, which save CSV differently in every locale. A silent misreading, such as a swapped day
and month or a dose off by a factor of 1,000, then syncs to every node. An export must also be safe to open, and import
again without change.

## An own scanner

`encoding/csv` cannot do the job. It does not report whether an empty field was quoted, which is how NULL differs from the
empty string, and it turns CRLF inside quotes into LF. Decoding is still the library's: `unicode.BOMOverride` and
`htmlindex`. There is no encoding detection; invalid UTF-8 is refused with the flag that fixes it.

The first scanner read byte by byte, and a profile of a 330,000-row import showed it taking 1.3 s of the 3.2 s that the
loading goroutine used. Copying each run of ordinary bytes at once took `BenchmarkReadRecords` from 54, 53 and 49 MB/s to
122, 124 and 117 MB/s (alternating runs on a busy 32-core machine).

## Finding the header

Guessing the delimiter from character counts fails on one-column files and on titles. The table is known, so the header is
the record, under any delimiter, that names most of its columns. Taking the first matching record was considered and
dropped: a title "Notes" above a table with a column `notes` would win. Skipping everything above the header has its own
hazard, because sorting a sheet with its header moves data above it. A full-width row there is an error.

## Ambiguity

Each value is parsed under every convention, and is accepted only if one reading remains. Inferring the date order from
other rows was rejected: a column typed by two people can mix orders, and the result would be wrong without a sign.

Running 73 spreadsheet-style variants of one file through import and export changed three things:

| Variant | Was | Now |
|---|---|---|
| A space after each comma | Text kept the space, silently. | The space is part of the delimiter if the header has one after each. |
| `64.125` in a semicolon file, below `70.5` | Refused. | An earlier value of the column can settle a fraction. It never settles a thousands mark, so no value grows by inference. |
| A short row | The message suggested quotes. | It says where the row ends. |

Two differences stay on purpose: spaces inside text are data, and `""` is the empty string even when every field is quoted.
An unknown column stays an error, since ignoring a misspelt name would drop its values.

## The formula guard and exact round trips

The usual guard, an apostrophe before `=`, `+`, `-` and `@`, is lossy: `'=1` and `=1` export alike. Guarding text that
already looks guarded makes it a bijection, which a fuzz test checks. The import removes the apostrophe whether or not the
field is quoted, because a spreadsheet drops needless quotes when it saves, and phone numbers start with `+`.

A round trip of every column type found two more faults. go-mysql-server reads text for a `BIT` column as bytes, so 300
became 3,354,672, and it reads both `0` and `0000` as the year 2000.

An export of a query first ran in a `READ ONLY` transaction. `DROP TABLE` went through it, because DDL commits implicitly.
The statement must now parse as a `SELECT`.

# Two versions of each Unicode collation

**Problem.** go-mysql-server gives each character one weight. So `Strasse` [did not find](bugs/collation-omits-expansions.md) `Straße`, a decomposed `é` differed from `e`, Czech `ch` sorted
under `c`, and `utf8mb4_0900_as_cs` let the case of the first letter outrank all later letters. Commits name rows by these weights, so they cannot change for an existing column.
The keys were also long: 70 bytes for a UUID under `utf8mb4_0900_ai_ci`, against 23 under the default collation.

## Where the weights come from

| Option | Result |
|---|---|
| A list of expansions before the library's weights | Not built. It has no levels or contractions, and each of about 70 collations needs its own list. |
| `golang.org/x/text/collate` | Not built. It has Unicode 6.2 and CLDR 23, where MySQL has 4.0, 5.2 and 9.0, and an upgrade could change stored keys. |
| Record `WEIGHT_STRING` of MySQL 8.4.2 for every code point | Chosen. `weights.zip` has 420 KB, takes 3 minutes to write, and is decoded for each collation at its first use. |

A table holds runs of consecutive weights, and a language holds only its differences. Contractions are found by probing sequences whose weights are not those of their parts.
The first probe was wrong three times, which 50,000 random texts for each collation showed. Hungarian `ddzs` has four characters. MySQL gives a Japanese length mark at the start of
a text other weights, which the probe took for contractions with every kana: 1.7 MB of them. And it gives a Lithuanian dot above with a second accent a malformed weight string.

`TestWeightsMatchMySQL` now finds no difference in those texts or the first 65,536 code points. It needs `MESHDB_MYSQL_DSN`. Three cases still differ from MySQL, and the test omits the
first two: a Japanese mark that follows no kana; under `_ks`, one that follows a halfwidth kana; and the Lithuanian pair.

## Where the version is

In the catalog, it is a suffix of the stored type, and version 1 has none. So nothing is migrated, a late commit of format 3 means what it meant, and table and index IDs stay.
A stored expression that names a collation has a flag of its own.

In a plan, the library's table of collation IDs is private and has no free entry.

| Option | Why not |
|---|---|
| Compare under version 2 everywhere, and keep only the keys | No old index could serve a query, and `WHERE id = 'ss'` would update two rows. |
| One version for each statement | A condition's result would depend on the other columns that the statement reads. |
| Track column IDs in the planner | `DISTINCT` and set operations see only types. |
| A wrapper type | Chosen. The library takes it for text if it implements `sql.SystemVariableType`, which needs no reflection. |

The `PAD SPACE` collations already had a comparison type of ours, so version 2 uses that path. Running 4,760 statements under seven collations against MySQL showed three places that
the path had missed, for trailing spaces too: a condition that moves into a view with a renamed or computed column, `IN` with over 256 rows, and a recursive `UNION`. Six statements still differ:
four range joins of which MySQL, only with its prefix index, returns one row fewer, and two of `FIND_IN_SET`. With version 1 columns, 4,606 statements give the results of format 3, but for the recursive `UNION`.

MySQL 8.4's `FIND_IN_SET` returned 0 for every text with more bytes than the list, among 196 pairs under each of five collations. That was not copied, since it denies equal texts.

**Prefix indexes.** `Straß` and `Stras` start equal texts. Counting weights in place of characters would fix lookups, but make a `UNIQUE` prefix refuse distinct Chinese names, whose
characters have two weights. So the key has the first N characters that are not ignored, and a lookup scans the range of the first N primary weights.

**Conversion.** `MODIFY` converts, except in a key, where widening must go on working. A new child of an old parent takes the parent's version, or no application could add a table after the upgrade.
The version is shown in the comment, because MySQL accepts that in a dump. At first a conversion merged as a change of the type. A tester, a model, showed that a `MODIFY`
which only set a default then voided a concurrent widening, whose long values showed as NULL. The version now merges as an attribute of its own.

## Keys

Each weight of a printable ASCII character is one byte, a letter of another alphabet two, and a Chinese character six. Digits, `a` to `f` and the dash have the same codes in every
collation, so the packing of UUIDs applies without knowing the type: 24 bytes.

`meshbench return --authors 1 --cores 0` on a workload of 673,577 rows with UUID keys. One binary, three alternating runs, on a busy machine:

| Tables | Laptop's CPU seconds | Its writes, MB | Its directory, MiB |
|---|---|---|---|
| `utf8mb4_0900_bin` | 1.53, 1.31, 1.67 | 57 | 137 |
| `utf8mb4_0900_ai_ci`, version 1 | 2.14, 2.24, 2.18 | 89 | 216 |
| `utf8mb4_0900_ai_ci`, version 2 | 1.52, 1.73, 1.88 | 61 | 149 |

The goal was 1.1 times the binary collation. The disk has 1.09, from 1.58. The median CPU has 1.13, from 1.42, which is a narrow miss within the noise. The codes and the packing were not measured apart.
At full size (3,362,675 rows, four pinned cores, five runs each, not alternating) the laptop took 5.84 to 6.84 CPU seconds against 5.49 to 6.06. The medians give 1.05, and its writes 1.07.
A collated primary key still stores its spelling in each row, and its index cannot cover a query. Omitting the spelling of a lowercase UUID was not tried.

## Open

- A table with a collated primary key gets another ID under each version, so creating it under both formats gives two tables and a conflict. No choice of the ID ends that: formats 3 and 4 are both released, and give
  the statement different IDs, so a later one can equal only one of them. Nor can a replay join the tables. An update names its row only by the weights of its own version, and `Straße` and `Strasse` are two rows under one and one row under the other.
  The script `collated_key_of_two_formats_gives_two_tables` shows it.
- A `CHECK` has no comment, so the table's comment carries the version of a `COLLATE` in a stored expression. Without that, a loaded dump changed a generated value from 0 to 1.
- `ENUM` and `SET` keep version 1, by which the library finds their labels.
- The accent and case levels of `_as_cs` take a byte for each character too.

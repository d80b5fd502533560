# Large integers in JSON

## Problem

`INSERT INTO t VALUES (1, '{"n": 9007199254740993}')` stored ...992. The value codec already parsed JSON exactly, and its
test passed, but go-mysql-server converts a value to the column's type before the table sees it, with `json.Unmarshal`
into `float64`. Identifiers from other systems are often 64-bit, so this silently changed data.

## Options

| Option | Result |
|---|---|
| Give columns a JSON type with an exact `Convert` | Rejected on reading the library: `types.IsJSON` asserts its concrete type, so a wrapper is not JSON to the rest of the engine. It would also miss the JSON functions, which call `json.Unmarshal` themselves. |
| Fork the library | A few lines, and the only complete fix, but a fork to carry through every upgrade. |
| A plan rule that parses the text before the library does | Chosen. It acts only on text with a run of 16 digits, so other values and all error messages take the library's path. |

## Wrong guess

We expected the conversions in INSERT, assignments, casts and functions to be all. A test of 15 ways to write a document
then failed in four. Column defaults and procedure arguments convert on their own. Both UPDATEs parsed correctly and were
then skipped, because the library compares JSON numbers as `float64` and saw no change from ...992 to ...993. They now use
the exact comparison that case-insensitive text already needed.

## Comparisons

We first thought that only a change to the library could make comparisons exact. A test through a real driver then showed a
worse fault beside the rounding: `JOIN t ON t.id = JSON_EXTRACT(row_key, '$[0]')` returned no rows. One remedy served both.
Each JSON operand of a comparison, `IN`, join, sort, `MIN` or `MAX` becomes a byte string in MySQL's order of JSON values, in
which a number is its nearest `float64` followed by the remainder. The price is that such a join is hashed and uses no index;
`t.id = CAST(... AS SIGNED)` can.

`JSON_CONTAINS` and `JSON_OVERLAPS` compare strings exactly, so their numbers are replaced by those keys. `JSON_VALUE` and
`JSON_TABLE` needed only the exact parser. `JSON_VALUE` also kept the quotes of a string, and returned `null` as text.

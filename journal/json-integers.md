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

## What remains

Comparisons of JSON values, `JSON_VALUE` and `JSON_TABLE` still go through `float64`. Fixing the library is the way to close those.

# Trailing spaces under PAD SPACE

## Problem

In MySQL every collation outside the `0900` family compares text as if it ended in infinitely many spaces. go-mysql-server
ignores that attribute, and our keys followed it. A MariaDB dump declares `utf8mb4_general_ci` everywhere, so after an import
`UNIQUE (code)` accepted both 'a' and 'a ', and a join lost the rows that differed by a space.

## Keys

Trimming the spaces gives the right equality and the wrong order: a tab is below a space, so "a\t" < "a \t" < "a" < "a b". A key
therefore has three codes where it had one for the space: a space before a lower character, the end of the text, and a space
before a higher character. That costs one byte a key. `utf8mb4_bin` loses the byte encoding that it shared with the default
collation, so its primary keys are no longer reversible and a UUID in one takes 39 bytes instead of 23.

## Comparisons

| Option | Outcome |
|---|---|
| Fork the library and change `StringType.Compare` | One line, but its hashes need the same change, and we would maintain a fork. |
| Give columns a type of our own | Rejected on reading `types.IsText`, which tests for the concrete type: string functions and `COLLATE` would refuse such a column. |
| Wrap each operand in `RTRIM` | The wrong order for tabs, and no index. |
| Give our type only to the operands of comparisons, sorts and index ranges | Chosen. A column reference keeps its identity, so indexes still apply. |

The library's functions mostly return the default collation, so `GROUP BY CONCAT(code)` ignored case as well as spaces. The
collation is now derived from the arguments by MySQL's coercibility rules.

`CHECK` and generated columns were evaluated without the planner's corrections. Those moved to `internal/model/typing`, which both use.

## Wrong guesses

- That `LIKE` needed no work. The library rewrites `LIKE 'a'` to `=`, which now matched 'a ', and `LIKE 'a%'` to `>= 'a'`, which
  now missed "a\t". The bounds are now the neighbors of the prefix's last character, which also adds the upper bound that was missing.
- That a lookup could encode its key in the column's type. 'a' with ten spaces does not fit `VARCHAR(8)` and still equals 'a';
  and a `CHAR` trims 'a ', which under the default collation must not find 'a'. Lookups encode as `LONGTEXT`.
- That only `value` knew the shape of a collated key. The segment codec reads UUIDs back out of one by its length, and silently coded
  the longer keys as bytes: 43,853 bytes for 1,000 rows against a test's bound of 16,000.

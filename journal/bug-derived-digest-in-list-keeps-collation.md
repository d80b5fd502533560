# A derived table's digest keeps its collation before `IN`

Found by a developer, a model, in a comparison with MariaDB. On a `utf8mb4_bin` connection, `hashed IN (digest, 'x')` is case-sensitive for a case-insensitive `digest`, if `hashed` is a derived table's `MD5`. `hashed = digest` is right.

**Cause.** `coerceLiteralColumn` coerces a derived table's column only against a single text operand, not a list.

**Open.** No fix was tried. It would derive the collation from the elements of the list.

**Test.** `test/knownbugs/testdata/derived_digest_in_list_keeps_collation.py`, which is expected to fail.

# The text of a `FLOAT(M,D)` omitted its scale

A model that corrected SQL types noticed it. `CONCAT` returned `1.5` for `1.50`. A comparison with MariaDB then showed that `amount * 2` was `2.200000047683716`, and that `amount = 1.1` found nothing.

**Cause.** The library's types cannot carry the scale, and only result columns were padded to it.

**Fix.** One function derives the scale of an expression from that of its columns. Result columns, string functions, checks, generated columns and triggers use it. A comparison rounds such an operand to its scale. A constant instead becomes the number that the column would store, so that an index still serves it.

**Failed attempt.** Padding a value that is assigned to a text column differed from MariaDB, which copies the plain number, and was removed.

**Test.** `TestFloatKeepsItsScale`.

**Cost.** An existing check or generated column that reads such a column as text, or compares it, can change its result at the upgrade, alike on every node. Speed was not measured.

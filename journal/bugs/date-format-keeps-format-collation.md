# `DATE_FORMAT` had the collation of a format column

A model that corrected the collation of digests noticed it. In MariaDB the result has the connection's collation.

**Cause.** The function derived its collation from its text arguments.

**Failed attempt.** Treating the result as a constant, like a digest, changed other comparisons that had agreed with MariaDB.

**Fix.** `DATE_FORMAT` and `TIME_FORMAT` have the connection's collation, and the coercibility of the format.

**Test.** `TestDateFormatHasTheCollationOfTheConnection`.

**Cost.** An existing check or generated column that compares such a result of a case-insensitive column now compares case-sensitively.

# `DATE_FORMAT` has the collation of a format column

A model that corrected the collation of digests noticed it. If the format is a column, the result has that column's collation, and in MariaDB the connection's.

**Cause.** The function derives its collation from its text arguments.

**Failed attempt.** Treating the result as a constant, like a digest, changed other comparisons that had agreed with MariaDB, where it is only as coercible as the format.

**Test.** `test/knownbugs/testdata/date_format_keeps_format_collation.py` is expected to fail. The bug is open.

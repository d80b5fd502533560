# A latin1 column equals a binary literal of its UTF-8 bytes (open)

Found from a lead of a tester, a model, and confirmed against MySQL and MariaDB.

**Cause.** Not established. `BINARY 'café'` gives the right result.

**Open.** No fix was tried.

**Test.** `latin1_column_equals_utf8_bytes.py`, expected to fail.

# A deleted row is shown under a key that two rows got (open)

A reviewer, a model, noticed the exception in the manual, and running nodes show it. A server deletes a row and inserts another, while a laptop gives the
deleted row that other key. The deleted row's values are shown, in `update` conflicts with the inserted ones.

**Cause.** Two rows that get one key become one, and a deletion under a previous key can only hide a whole row.

**Fix.** None was tried. The deletion would have to rank the moved row's versions below the others.

**Test.** `shared_new_key_shows_deleted_row.py`, expected to fail.

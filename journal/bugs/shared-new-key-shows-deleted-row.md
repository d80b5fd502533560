# A deleted row is shown under a key that two rows got (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

A reviewer, a model, noticed the exception in the manual, and running nodes show it. A server deletes a row and inserts another, while a laptop gives the
deleted row that other key. The deleted row's values are shown, in `update` conflicts with the inserted ones.

**Cause.** Two rows that get one key become one, and a deletion under a previous key can only hide a whole row.

**Considered.** The key update could rank its values below a concurrent insert's. A later edit of the moved row would still outrank that insert, and so be shown on the other row. This was not built.

**Test.** `shared_new_key_shows_deleted_row.py`, expected to fail.

**State under format 5.** A model ran the removed script `shared_new_key_shows_deleted_row.py` again, and the fault no longer shows.

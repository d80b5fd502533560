# `restore` ignores a reference that the deleting transaction set (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The fixer of [the same symptom after a merge](restore-after-merge-gives-child-to-former-parent.md), a model, found it on running nodes. One transaction moves a visit from Ann to Bob,
and deletes both under `ON DELETE SET NULL`. Restoring Ann gives her the visit. be1e750 does the same.

**Cause.** A commit has only the transaction's net change of each row, so no node has a record of the reference to Bob.

No fix was tried. The transaction would have to keep that reference, and write it after its NULL as a merge does.
`restore_ignores_reference_set_by_deleting_transaction.py` in `test/knownbugs` shows it.

**State under format 5.** A model ran the removed script `restore_ignores_reference_set_by_deleting_transaction.py` again, and the fault no longer shows.

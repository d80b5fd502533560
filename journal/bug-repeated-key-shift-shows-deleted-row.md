# A second key update from one key shows a deleted row (open)

The merge tester, a model, found it on running nodes, as did the model that removed the limit on key updates. A server deleted a row. A laptop gave that
row another key, and then a later row with the same key too, as two runs of `SET id = id + 1` do. The deleted row is shown, beside a `delete` conflict at its old key.

**Cause.** A key records only its last move, so nothing says where the first row went, or that it moved at all.

**Considered.** Keeping every move of a key would grow its presence without bound. The moved row has the mark of the old key, but finding it by that mark
needs a scan of the table after every key update, or a new index in the store. The deletion's generation must also survive later inserts of the key. None of
these was built. For repeated equal shifts alone, the lost records could be recomputed and confirmed by the last record's checksum. That was not built either:
it covers no other destination, and the restore of children would need the same records.

**Test.** `test/knownbugs/testdata/repeated_key_shift_shows_deleted_row.py`, expected to fail.

# No node could copy rows that a revert had restored

The sync tester, a model, found it: after a reverted bulk deletion and a collection, every first copy failed with `malformed encoding`. A stored row has one origin for a run of columns, and a block repeats it for each, so 4 MiB of stored rows exceeded the receiver's 16 MiB of values.

The fix is that of [the wide table](state-sync-rejects-wide-sparse-table.md): the encoder ends a block by the decoder's own limits. The `values` shape of `TestEncoderEndsABlockAtEachLimitOfTheDecoder` shows it.

**Cost.** Not measured.

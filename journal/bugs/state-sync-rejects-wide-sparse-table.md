# No node could copy a wide, sparse table

The sync tester, a model, found it: with 17,000 rows of 150 mostly NULL columns, every first copy and state sync failed with `invalid row block`. The sender ended a block by its stored bytes, of which a NULL takes one. The receiver bounded the number of versions.

Both sides now use one function, `blockSize.isWithinLimits`, and the encoder starts another block in the same frame before a row would exceed it. `TestWideSparseRowsSpanSeveralBlocks` and `TestEncoderEndsABlockAtEachLimitOfTheDecoder` show it. The format is unchanged; the cost of measuring each row was not measured.

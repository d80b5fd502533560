# A node with pending history sent a snapshot that nobody could join

The sync tester, a model, found it. Such a node keeps the values that pending commits superseded apart from its rows, and added them to a frame without counting them. 15,000 deleted rows of 2 kB exceeded the receiver's limit on a block.

The frame's size now counts them, which also bounds the sender's memory, and [blocks end at the decoder's limits](state-sync-rejects-wide-sparse-table.md). `TestFrameSizeCountsTheSupersededValuesOfPendingCommits` shows it. The format is unchanged.

**Cost.** Not measured.

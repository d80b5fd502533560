# A state sync stopped advancing after 32 parts

The sync tester, a model, found it: with a sender that restarted between connections, a transfer of 50 frames showed no row after 90 connections. A request listed the oldest 32 parts, so every later connection continued part 32 again.

A part covers all rows up to its last one, so the sender needs no earlier part that ends at or before that row. A request now lists only the others, which is one part while the transfer advances, and the join accepts a chain of any length. The case finishes in 50 connections; `TestTransferAdvancesWithEveryPart` shows it.

The join holds an open file and one frame for each part. That cost was not measured.

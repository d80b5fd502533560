# A resumed state sync omitted rows

The sync tester, a model, found it. After three cut links to two servers, a laptop lacked 48,661 of 200,000 rows and showed 491 deleted ones. `sync`, `verify` and the commit set all reported success.

The receiver described each staged part once, by its ID. A part that had grown after another continued it was therefore offered with its new last row, and the sender skipped the rows through that one. The join still ended the part where its continuation began.

A request now describes each part by the end that it has in the offered chain. Separately, a continuation's manifest lists the parts and rows that its sender assumed. The join refuses a chain that does not supply them, or in which a part has no block that ends at its named row. A staged chain of format 2 with three or more snapshots proves nothing, and is discarded at the start.

`TestPartThatGrewAfterItsContinuationOmitsNoRow` and `TestRandomlyInterruptedTransfersBringEveryRow` fail without the fix, and `TestJoinRefusesPartsThatDoNotCoverAllRows` tests the check. The tester's random transfers gave equal digests for seeds 1 to 5 and 33.

A node that was hit stays wrong. The steps in docs/concepts/retention.md were run on a laptop that the old binary had damaged: its table digest differed, and its three unsent edits survived, two of them as conflicts. The fix costs about 30 bytes in a continuation's manifest.

**No sync corrects such a node (open).** `rows_omitted_by_format_2_stay_missing` leaves a laptop with 150,848 of 200,000 rows, also after its upgrade. A further sync, after the servers had written and collected, brought
only the new commits' effects. Sending every row would not help either: a join takes a version that the receiver's commit set covers, and that it lacks, for a superseded one. The two nodes have equal commit sets and no log of
those commits, so nothing tells which is right. A person has to name the correct node, as the manual's steps do.

# After `gc`, `restore` listed a value that the surviving edit had replaced

An earlier tester, a model, wrote the script. A server changed a phone and collected the old one, while a laptop deleted the patient. On the laptop, `restore` opened an `update` conflict between the two phones.

**Cause.** Only the edit's history record said that it had replaced the deleted value, and the state sync that brought the edit had none.

**Fix.** A node that has applied a version's commit and lacks the version has superseded it. So the state sync infers that record: the receiver if the sender lacks the deletion, and the sender if the version was gone when the deletion arrived.
The first attempt had only the receiver's part. It passed the scenario but not the script, whose laptop sends its deletion first.
The second gave a record to a colliding insert, which has none because it replaced nothing; `TestBackfillRebuildsTheHistoryOfRandomFleets` showed that. Inserts, and rows with several deletions, are now left out.

**Cost.** A state sync decodes the history of each deleted row that gets an edit. The format is unchanged.

**Test.** `internal/testing/sim/testdata/restores_after_collected_edits`. The comparison with a node that has full history no longer allows an additional conflict.
It still allows a missing one, whose hidden values are all collected: the deletion's author had seen and removed those.

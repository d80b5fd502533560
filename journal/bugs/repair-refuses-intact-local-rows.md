# `repair` refused for node-local rows that were intact

**Found by** the laptops tester, a model. `repair --peer` demanded `--allow-partial` after the loss of a table file that was older than each node-local row, and after any damage to the log of an upgraded node.

**Cause.** A damaged table was compared with a row by its keys alone. An upgraded store had the local write count zero, which means unknown, until its next node-local write.

**Fix.** The manifests give each table's range of sequence numbers, and a row with a higher one is certain. The upgrade stores the count 1.

**Rejected.** The largest sequence number alone: a compaction resets numbers to zero, so the outdated row of an obsolete log file would pass for a later one. Beside such a table, the row must also be in a later file.

**Cost.** These remain uncertain if the damage covers their keys: a row that a compaction to the last level has left without a sequence number, a table that no manifest lists, and a table beside a rolled-back log,
which assigns numbers again.

**Second fix.** The rows of a large transaction were still refused. They now have the sequence number that the manifest gives their ingested table, and a damaged table covers only the keys between its bounds in the manifest.
For a compacted row within those bounds the refusal is needed: an older file of a higher level can hold a later write, and the readable files are the same with and without one.

**Tests.** `TestRepairRefusesOnlyForATableThatCanBeNewerThanALocalRow`, `TestRepairAfterAnUpgradeRefusesOnlyForADestroyedLocalWrite`, `TestMayReplaceIsFalseOnlyForAProvenLaterEntry`,
`repair_refuses_intact_local_rows.py`, `repair_refuses_ingested_local_rows.py` and `repair_refuses_intact_local_rows_after_upgrade.py`.

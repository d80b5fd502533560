# `repair` installed states that the node never had

**Found by** a reviewer, a model, in the manual.

**How it showed.** After damage to the only copy of a write, `repair` exited with status 0, and had committed part of a transaction, repeated a `DELETE` whose preceding copy was lost,
or returned a node-local row to an older state.

**Cause.** The destroyed bytes cannot be recovered, and `repair` chose for the operator. It also could not tell these cases from harmless ones: the count of a commit's operations was only in its log entry,
and nothing recorded whether a destroyed record had written a node-local row.

**Fix.** `repair` lists each such result and changes nothing, unless `--allow-partial` is given. Three facts keep that refusal from repairs that are exact:

- Each write stores the total of the node's operations. The totals on both sides of a destroyed record prove that a commit rebuilt from later rows is whole.
- Each write to a node-local table stores the next number, and the watermark has the last. A missing number makes only the rows written before it uncertain.
- The readable keys around a damaged block tell whether it held rows, and which.

The same number showed that, before the repair, a node served the rolled-back rows of its node-local tables. Their reads now fail if a write is missing
(`TestLocalTablesTakeNoWritesUntilARolledBackLogIsRepaired`).

**Failed attempts.**

| Attempt | Counterexample |
|---|---|
| A `delete` conflict for each row deleted after a lost commit | Up to 50,000 conflicts on a returning laptop. |
| Refuse each commit that is rebuilt without its log entry | The insert of one row, which the next commit had updated, was refused although it was whole. |
| Refuse each overwrite after a lost commit | Nearly every lossy repair needed the flag. An update to another value is the user's own choice of the row's state, so only deletions and NULL count. |

**Cost.** One more key in each batch with a node-local write, up to 10 bytes in the summary, and three more scans of the files in a repair. A log that format 4 wrote has no numbers, so its damage makes all node-local rows uncertain.
A repair that only loses whole commits still exits with status 0, and lists them.

**Tests.** `TestRepairRefusesPartialResultsOfADestroyedLogRecord`, `TestRepairShowsNoOutdatedLocalRowWithoutARefusal`, `TestDamageIsNeverSilent`, and the scripts
`repair_commits_part_of_transaction.py`, `repair_repeats_deletion_after_lost_copy.py` and `repair_returns_older_local_row.py`.

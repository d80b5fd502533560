# A restored node answered after a laptop had returned part of its rows

**Found by** a reviewer, a model, in [the design's own limits](../restore-witness.md); the `replication` tester, a model, read the two related faults in the code.

**How it showed.** A laptop had the first of a clinic's two rows, and another server both. With that server out of reach, the restored clinic synced with the laptop and answered with one row.
A directory that was copied without `backup` did the same.

**Causes and fixes.**

- Any peer with later commits was a witness. It now is one only once every other server has been asked.
- A loss that a peer reported needed no witness at all, although its extent is as unknown as a backup's. `Loss.IsReported` gives it the same rule.
- A command dials one peer, so `meshdb sync` or a bundle ended the wait without asking the other servers. A stored flag makes the next start dial all of them. A copied directory sets it too.
- The accepted commits were not loaded at a start, so a link renewed a loss after `accept-loss` and a restart.

**A regression.** A tester, a model, found that a healthy server which had replaced another under its name then stayed down: laptops report the predecessor's commits as its loss.
It cannot tell those from its own, so a replacement keeps the earlier rule for a reported loss.
Another tester then restored such a replacement from a copy, so that holds only while its directory was never copied (`restored_replacement_trusts_partial_witness.py`). `laptop_link_stops_replacement_server.py` shows it.

**Cost.** With other servers out of reach, a restored node needs `accept-loss` even if a laptop has returned everything.

**Attempts that were undone.** Two shapes stay open, in `test/knownbugs/testdata/open/restored_nodes`.

| Rule | Counterexample |
|---|---|
| The only server needs every member | It is the only complete rule: a laptop with all commits and one with a part send the same messages. But no restore then ends while one laptop is away, and `restored_server_refuses_photo_to_scoped_nodes.py` never got SQL back. |
| A copied directory waits like a backup | A current directory has the same evidence after a move to another disk, a new machine ID, or a crash between the two writes that record its identity. An offline laptop would then refuse SQL. Two scripts with a copied server timed out. |

A server that is a witness can likewise lack what only an unreachable member has.

**Tests.** `TestLaptopIsAWitnessOnlyAfterEveryServer`, `TestStartAfterACommandHasEndedTheWaitAsksEveryServer`, `TestBackupAndCopyNeedAServerCheckAfterACommand`,
`TestAcceptedLossIsNotRenewedAfterARestart`, and `restored_node_trusts_partial_witness.py`.

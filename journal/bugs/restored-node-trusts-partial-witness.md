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

**The only server.** It still took one laptop's word, since it has no other server to ask. A laptop with all commits and one with a part send the same messages, so without a healthy server, a backup, an empty store and
any server now need every full member. An earlier attempt needed the scoped members too, which cannot return commits, and `restored_server_refuses_photo_to_scoped_nodes.py` never got SQL back.
Applying the rule to a laptop whose loss a peer reports was tried as well: an ordinary `repair --peer` in a cluster without servers then left SQL refused. For that reason the sync inside a repair keeps the earlier rule too.
A further report no longer discards the members that were asked, since each laptop with more commits would otherwise restart the round.

**Cost.** With other servers or, if there is none, a full laptop out of reach, a restored node needs `accept-loss` even if a peer has returned everything.

**What a node cannot know.** `test/knownbugs/testdata/open/restored_nodes` has the first.

- A directory that was copied without `backup` knows that it is a copy, but not that its original went on. Take a stopped directory, copy it, and either delete the original or let it write and sync elsewhere. The copy's files, its machine and
  the silence of its peers are equal in both runs, so it must answer in both or in neither. The first run is a move to another disk, which must take offline writes, and so it answers, like a restored disk image. An attempt to refuse
  stopped SQL after each move, new machine ID, or crash between the two writes that record the directory's identity.
- A healthy server, or the reporting peer of a laptop, can lack what only an unreachable member has. That run equals one in which the member has nothing more, and waiting for 600 laptops would end no restore.

**Tests.** `TestOnlyServerNeedsEveryFullNode`, `only_server_trusts_partial_witness.py`, `TestLaptopIsAWitnessOnlyAfterEveryServer`, `TestStartAfterACommandHasEndedTheWaitAsksEveryServer`, `TestBackupAndCopyNeedAServerCheckAfterACommand`,
`TestAcceptedLossIsNotRenewedAfterARestart`, and `restored_node_trusts_partial_witness.py`.

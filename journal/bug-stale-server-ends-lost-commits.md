# A stale server ends a restored server's wait for lost commits

Open. It is what remains of [the stale laptop's case](bug-stale-peer-ends-lost-commits.md), whose fixer, a model, repeated it on running nodes.
A server is cut off from the others, and only a laptop receives its last row. Restored from a backup, it catches up with another server, and
answers without the row until the laptop syncs.

**Cause.** A backup cannot name later commits, so only an answer from every member proves that it has them all. `listPossibleHolders` accepts one server instead.
A loss that `repair` cannot name, or that a peer reports to an old copy of a disk, still ends after any one peer.

**Attempts.** A node has no links to the laptops of other servers, so waiting for every member would make each restore in a fleet end in `accept-loss`; that was not built.
The backup's rule was tried for `repair` and undone: a repaired node without another server then enrolled nobody, which failed `TestRepairKeepsTheAccountsOfFormat1`.

[`stale_server_ends_lost_commits.py`](../test/knownbugs/testdata/stale_server_ends_lost_commits.py) shows it.

# When a restored node may answer

**Problem.** A server that was restored from a backup answered SQL without its last rows, as soon as it had caught up with any peer.
A laptop that had been away since the backup was enough. A script on three running nodes showed it.

A backup cannot name what it lacks. Only an answer from every member proves that it has everything, and 600 laptops never all answer.
So any rule trades a stale answer against a needless refusal.

| Option | Stale laptop | Healthy restore | Verdict |
|---|---|---|---|
| Any peer (format 3) | Answers wrongly | Proceeds | The bug |
| A server, or every member | Refuses | Blocked where nobody advertises, even with all commits back. A stale server still ended the wait. | Tried under format 3, and undone |
| A witness: a server, a peer with the node's later commits, or every member. Then ask each server in reach. | Refuses | Blocked only if nobody advertises, the peer has nothing that the node wrote or confirmed after the backup, and a member is away | Chosen |

The remaining refusal cannot be removed: to the restored node, that peer is indistinguishable from the stale laptop.

**Each part's gain by itself.** The witness fixes the script. Asking every server fixes another shape, which `TestBackupAsksEveryServerInReach` has: a laptop
that holds only the first of two lost commits is a valid witness, and a node with a working `--peer` dialled no server. For a backup, a bundle from before the restore
no longer counts, even if it brings the commits that another old bundle named.

**Decisions.**

- The witness applies to backups and emptied servers. A loss that a peer or `repair` reports names its commits already. The earlier attempt applied its rule to `repair` too, and failed a test there.
- A server counts as asked once its link has compared, without a download: the comparison names the lost commits that it holds, and the loss then waits for those.
- The members that were asked are stored, so bundles and `meshdb sync` commands add up across processes.

**Wrong guesses.** A model that tested the first version found two more shapes. Two restored servers were each other's witness, so a greeting and a bundle now say
whether their sender has lost commits. And I had taken an empty store's loss for a named one. But every stale laptop names some of its commits, so for it that proves nothing.
The test of that found a third: an emptied founder with `--advertise` committed its address at once, and was then no longer empty.

**Cost.** One connection to each server for each loss. A server that accepts no packets delays the end by the dial's timeout.

**Still possible.** A witness can hold only part of the lost commits, and the node then answers until a peer names more.
[A later rule](bugs/restored-node-trusts-partial-witness.md) accepts a laptop only after every server.

**A store with only its manifest** made Pebble refuse to create a database, in `repair` and at a start. Such a manifest lists files that no longer exist,
so recovery now removes it, and the loss is reported as for an empty directory.

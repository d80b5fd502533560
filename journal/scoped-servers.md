# Scoped servers: the checks before the feature

A scoped server is meant to be today's sync between two scoped laptops, made incremental and permanent. Before building it, the scoped simulator got that topology, so that the code
of 1020813e shows which of the design's rules are already true, and which are needed.

## The simulator

`clinicHistory` in `testing/sim/scoped` adds one scoped node to each scope. It has a lasting link to one full server, which the history cuts and opens, and the scope's laptops link to it.
The statements, faults and checks are those of the other histories, with no new allowance: causal order, no outside value, each node equal to a full node's projection, and every
acknowledged commit kept. A scoped server can lose power, be restored or be destroyed. Two checks are new:

- A laptop and its scoped server with equal base and tail have equal tables and conflicts.
- In `TestClinicSyncSucceeds`, each sync of a laptop with its scoped server ends within a simulated minute without an error, and both then show what either showed before.

The millions of a seed select the traffic.

## What today's protocol does

Histories of 250 steps, on the protocol of 1020813e.

| Check | Traffic | Failed | How |
|---|---|---|---|
| Safety | Any full server as uplink, with and without laptops that also sync with full servers | 0 of 24 | |
| Safety | Those, and one fixed full server, in equal parts | 0 of 120 | |
| Clinic sync | One fixed full server | 2 of 40 | The install evicts a row that the laptop's tail needs (`ErrUploadFirst`). |
| Clinic sync | That, and the full servers commit twice a second during the sync | 4 of 40 | Those two, and two syncs that never end. The design predicts that livelock; it was not traced. |
| Clinic sync | The scoped server fails over between full servers | **40 of 40** | "The last downloads cannot be compared" |
| Clinic sync | A quarter of a laptop's links go to a full server | **36 of 40** | The same |

So the relay is already safe, and the work is availability and cost. The design gives most of its words to the install and the livelock, but **comparing two bases is what fails
in nearly every history.** A cursor orders only the bases of one full server, and a scoped node has no graph of the fleet with which to compare heads. Seeds 1000001 and 2000001 are pinned.

The refusal of the install has since been removed ([shared parts](scope-parts.md)). These histories found two faults in that change: seed 2000003 showed a row without its parent, and
in seed 7101 a laptop and its scoped server with equal base and tail listed different conflicts. Both are fixed, and run by default.

## What that means for the design

These follow from reading and from the table. None is built or measured.

**Failover is cheap to fix.** A full server sends a download only if it holds the requester's base, so a scoped node's own bases form a chain, whoever sent them. A scoped server
numbers that chain with a cursor of its own, which it needs for its change list anyway. A laptop that got its base there presents that cursor, and no full server's cursor is compared.

**A laptop that took its base from a full server is a counterexample to the design.** Let it sync at a hospital on Monday, and return on Tuesday to a clinic whose uplink has been down since Sunday.
Its base is newer than its server's. A scoped server takes a base only from a full node, cannot ask one, and so stores the laptop's tail unmerged. For the rest of the outage, the laptop
and its colleagues do not see each other's edits, although the interface promises that a sync returns when each shows the other's, with or without a full server.

| Option | Cost |
|---|---|
| The scoped server installs the laptop's base | It would trust a laptop with every row of the clinic, which write rights are meant to end. |
| The laptop carries the full server's signed download, from the scoped server's last known cursor, as it would a bundle | The trust model holds. It needs a download that a third node can install, which shared parts provide, and the full server must know the clinic's cursor. |
| A laptop only uploads to a full server while its own server is known to be cut off, as `upload_only` does today for an isolated full server | No new mechanism. It does not cover an outage that starts after the download, if the server had not got that base yet. |
| Commits travel without bases: the laptop merges the server's tail, since its own base includes the server's, and the server stores the laptop's unmerged | The laptop sees its colleagues' edits, but they do not see its own. It needs a proof that one base includes the other. |

The third, with the second for an explicit `sync`, keeps the rule that a base originates on a full node. In the remaining window the sync must fail by name, and not return as if it had succeeded.

**A restored scoped server has the same problem** with all of its laptops: their cursors are of a later part of its chain. That is why it must wait for a full node's base.

## Not yet in the simulator

Several roots, sharing tables and dishonest members. Their statements and messages do not exist yet, so no history can draw them. The disclosure oracle needs one new grant for a referral,
which the deletion of that row ends, as a transfer ends a grant today.

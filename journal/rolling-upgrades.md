# Syncing with the previous release

**Problem.** Each release refused every peer of another. In a trial with four servers, upgrading two split the cluster: referrals stopped, a revocation did not
reach the old pair, and the new pair reported `complete` in 40 of 40 samples, because any one complete link cleared the problem. With laptops away for weeks, no fleet can upgrade that way.

**Decision.** A release supports two *cluster versions*. The version is a signed, immutable setting, so it is a function of the commit set, and every commit
that needs it descends from it. The constraint throughout is that the binary of release 5 cannot be changed.

## Where to negotiate

| Option | Round trips | Verdict |
|---|---|---|
| In the greeting, as first designed | One more | A node starts its link without waiting for the peer's greeting, and a scoped node sends its whole opening at once. Either would have to wait, or open in the old protocol and switch. |
| In `Hello` | One more for a scoped node | Release 5 refuses trailing bytes. |
| In a further extension of the TLS certificate | None | **Chosen.** Release 5 ignores it, and still finds its own numbers in the old extension. The machine knows the capabilities when the link is made. |

The extension is JSON, 23 bytes without capabilities. Whatever changes while a process runs stays in the greeting, whose unknown fields release 5 already ignores.

## How messages grow

| Option | Verdict |
|---|---|
| All 41 messages in generated Protocol Buffers | Two codecs until release 5 is dropped, a generator in the build, and a tag on each field of the announcements, which are the most frequent messages |
| Only new message types in `protowire` | A hint for an old message needs a second message, and an order between the two |
| Any value is its positional fields, then numbered ones in `protowire` | **Chosen.** No existing byte changes. For a peer of release 5, the sender omits what a later peer would skip, so both behave alike, and a hint needs no capability. |

A numbered field's content uses the existing primitives, which keep their bounds. The price is that an absent field is zero without validation.

## Who runs which release

A replicated setting for each member was the obvious record. But then an upgrade would change the commit set, so digests could not be compared across it, and 3,000 laptops would add 3,000 commits.
A numbered field of the contact report would be dropped by each old server on the way. The report already carries the release as text, which old servers relay unchanged,
so a node appends its cluster version to that. The test upgrades a laptop, syncs it only with an old server, and requires that the administrator learns of it.

A member without a report counts as outdated only before the finalization. Otherwise every laptop of a large cluster, which gets no reports, would list all others for good.

## After the finalization

| Option for an old peer | Verdict |
|---|---|
| Refuse it in the greeting | Its status then shows the reason, but its edits stay on it until somebody upgrades it |
| Show it only the commits that it has | Needs its summary before ours, and it would report `complete` |
| Compare honestly, take its commits, and answer none of its requests | **Chosen.** Its state stays `syncing`. The machine needs no change: the driver drops the requests. |

Release 5 records no problem for a link that the peer closes with a reason. It does show a relay fault, so a lasting link stays open with one that asks for the upgrade. Over 89 s of writes on both sides,
such links of a full and a scoped laptop stayed open and delivered all 80 commits. A one-shot link is closed with that text once the commits and lazy values have arrived.
The usual `Complete` of values cannot be used: it offers our own pins, and an answer waits for commits that the peer never gets.

The check is made against the latest view when messages are written to the socket, like that of revocations, so no race lets a later commit out. A bundle has the cluster version where release 5 expects its
semantics version, and so is refused with "upgrade meshdb".

## No new segment version, and no typed annotations yet

A node offers a large segment to its neighbours before it has merged it, so it could hand an old peer commits from after a finalization that it has not seen itself. The design asked for a new segment version against that.
But a gated feature need not change the segment's encoding, and the version would then have to follow ancestry, which the encoder does not know.
Instead **a peer of version 5 gets no Offer**. It reads those commits from the log after the merge. That costs the pipelining from new nodes to old ones, only during an upgrade; I did not measure it.

The first gated feature bore this out: ranking by wall time is a new mark in a segment of version 3, which release 5 would decode and misread. It took one of the two free mark subjects, so typed
annotations have no user yet, and were not built. They should work as follows:

- All 8 bits of the annotation's write code are used, and so are 31 of the 32 reserved mark subjects. But priority 3 is only an escape outside the annotation, so it is free inside. Let it mean that a second
  code byte follows, with the real priority and a flag for *typed annotations*: a length, then `protowire` fields. Writes without them keep their canonical bytes, and so their hashes.
- A node keeps unknown typed fields, since they are hashed, but must never be sent one that changes a merge. So each such type is gated by `View.RequireClusterVersion`.
- The encoder writes segment version 4, and the next chunk version of a state sync, only for a segment or chunk that has one. Old commits then still travel to an old peer in version 3.

## Checks

`test/upgrade` runs the real binary of release 5. `TestRollingUpgrade` upgrades six running nodes in random order under load, kills, pauses and collections, compares digests across the releases, finalizes,
and lets two old laptops return. `meshbench fleet run --servers 3 --laptops 3 --scoped-laptops 3 --mixed 80s --previous-binary OLD`, with all nine faults, made 11,406 commits, and had no violation in 230,130 assertions (one run).

The migration to format 6 only raises the number. On 3,084,946 rows the first command took 0.37 s, and a later one 0.23 s.

## What remains

- Old nodes cannot be told that they are cut off unless they reach a new one. An old server that `--force` has left behind, and its old laptops, agree among themselves.
- An administrator that only syncs by command gets no reports, so it must sync with each server before `finalize`.
- A server of formats 1 to 4 counts as a problem only on the nodes that dial it or that it dials, because no report says which of those releases it runs.

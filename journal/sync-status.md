# Lost commits, progress and the view of the fleet

## An old disk that answered

A starting node gave its peers 2 s to say whether it had lost commits, and forgot what they said when the link ended. A peer that was
paused for 5 s, a cut, or a peer that dialled late each produced a stale answer.

**Whom to wait for.** A paused peer and a dead network both say nothing, but the paused peer's kernel accepts the TCP connection.
So an open connection means "in reach". A proxy whose target is down also accepts, and then closes; four such cuts, which take
under half a second, count as out of reach.

**What to wait for.** We considered three conditions for the end of a loss.

| The node holds | Fault |
|---|---|
| All that the reporting peer held | A laptop that reports the loss and leaves with its upload unfinished keeps its server down for three weeks. |
| The commits that the peer names | A peer knows only what the node wrote or confirmed to it, and a backup names nothing. |
| Those, and all that any one peer held (chosen) | That peer can be stale. A later peer that knows more starts a new loss. |

Version 1 sent a flag. That is wrong once it can stop a running node: a commit written after the Summary can reach the peer by
another link before the comparison, and looks lost. The message now has the dots, and the receiver ignores those that it holds.

## Versions

A node of version 1 prints a reason only if it comes as a refusal in the greeting, which is sent before anything is read. The versions
are therefore in the TLS certificate, and not in Hello.

## Progress

Extrapolating bytes from commits fails when sizes differ: after the first of 2,000 commits of 1 KB that precede 4 of 1 MB, it gives a third
of the total. The sender instead reads a slow response a second time and adds the lengths. A response on a fast link ends before that starts.

"Complete" cannot mean equal commit sets, which a server at 300 edits a second never has with anybody. Each link takes a checkpoint of both sets,
and is complete as of the last checkpoint that both sides have reached.

## Members' contacts

Sending each member's last contact every minute would cost about 640 × 4 bytes × 1,440 = 3.7 MB a day in each direction of each link (computed,
not built). Reports are instead sent when a link opens or ends. An open link counts as a contact for as long as its observer is itself in
contact, as in link-state routing, so an idle fleet sends nothing. Ages cross the wire instead of times, so a wrong clock misleads nobody.

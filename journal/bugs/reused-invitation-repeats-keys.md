# One invitation, redeemed through two disconnected servers, repeats `INT` keys

**Found by** a tester, a model. A laptop joined through one server, lost its disk, and joined with the same invitation through another that had not received the first enrolment.
Both directories counted in the invitation's one range, so patients shared keys, in `update` conflicts.

**Cause.** Neither server can know of the other. [Three attempts](../claimed-key-ranges.md) had found no exact rule that fits 10,000 members and 100 servers into 2^31 keys.

**Fix.** A small cluster has the room. There an invitation proposes eight slots of 65,536 keys, and a hash of its key and the server's name selects one. The inviter draws keys until the slots of up to five
other full nodes differ, servers first, so the servers need not agree on anything. The invitation's key also says whether it has slots, so certificates and the protocol did not change.

**Cost.** An invitation then draws about 130 to 625 keys instead of 8, by calculation. One in 16 pending invitations of an earlier release reads as having slots, of which its inviter has checked only the first.

**Still open.** Two further servers share a slot with a probability of 1/8. Once the inviter knows 256 claims and proposals, an invitation has one slot again, since eight for each would
exhaust the key space at about 3,000 members. The script `reused_invitation_repeats_keys_in_large_cluster` shows that.

**Tests.** `TestDisconnectedServersGiveEachInvitationDistinctRanges`; the script `reused_invitation_repeats_keys`.

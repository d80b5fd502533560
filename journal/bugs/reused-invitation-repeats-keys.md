# One invitation, redeemed through two disconnected servers, repeats `INT` keys

**Found by** a tester, a model. A laptop joined through one server, lost its disk, and joined with the same invitation through another that had not received the first enrolment.
Both directories counted in the invitation's one range, so patients shared keys, in `update` conflicts.

**Cause.** Neither server can know of the other. [Three attempts](../claimed-key-ranges.md) had found no exact rule that fits 10,000 members and 100 servers into 2^31 keys.

**Fix.** A small cluster has the room. There an invitation proposes eight slots of 65,536 keys, and a hash of its key and the server's name selects one. The inviter draws keys until the slots of up to five
other full nodes differ, servers first, so the servers need not agree on anything. The invitation's key also says whether it has slots, so certificates and the protocol did not change.

**Cost.** An invitation then draws about 130 to 625 keys instead of 8, by calculation. One in 16 pending invitations of an earlier release reads as having slots, of which its inviter has checked only the first.

**Larger clusters.** At first an invitation had one slot again once the inviter knew 256 claims and proposals, which is about 128 members. The limit is now 1,024. In a model of the inviter's key space with 10,560
invitations, the first 1,024 with slots, 27% of the keys remain as starts of a claim, against 42% before.

**Still open.** Beyond that limit there is one slot, and two servers that the inviter has not checked share one with a probability of 1/8. No rule ends this for every size. The servers cannot know of each other, so each pair
of an invitation and a server needs its own keys, and 10,000 members with 100 servers leave 2,147 for each. `reused_invitation_repeats_keys_through_nine_servers` shows it.

**Tests.** `TestDisconnectedServersGiveEachInvitationDistinctRanges` and `TestInvitationsOfSeveralHundredMembersHaveSlots`; the scripts `reused_invitation_repeats_keys` and `reused_invitation_repeats_keys_in_large_cluster`.

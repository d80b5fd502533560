# Membership: certificates that no clock judges

## Problem

A member must accept a node that it has never heard of, offline, with clocks that may be years wrong. Yet invitations must
expire and be single-use, only administrators may invite, and no machine may be irreplaceable.

## Options

These were compared by reasoning; only the last was built.

1. **One CA key, copied to each administrator.** An administrator could not be revoked.
2. **The invitation holds the node's key and certificate.** A member cannot then tell an expired invitation from a node that
   enrolled elsewhere in time. And an administrator's invitation, left in a mailbox, could issue invitations for ever.
3. **X.509 chains.** `x509.Verify` always judges validity by a clock, needs two certificates per level to keep the
   invitation's key apart from the node's, and has no room for a third party's signature.
4. **A certificate with three signatures** (chosen): the administrator's grant to a one-time key, that key's acceptance of the
   node's own key, and the enrolling member's endorsement. The endorsement records that expiry was checked, once. An
   invitation from the founder has under 350 characters. TLS only proves possession of the key.

All members share the endorsement key. Endorsing with the enrolling member's own key would need that member's chain in the
certificate, and its endorser's, without bound. The shared key alone admits nobody, because a grant is needed too. What
remains: a former member that also finds an unused, expired invitation could endorse it. Revoking that name stops it.

## Whose clock expires an invitation

The enrolling member's own clock would refuse a fresh invitation on a node that runs 30 days ahead. The joining node's clock
proves nothing. So greetings carry the wall time, each member remembers its difference from each peer, and expiry is judged on
the issuer's clock. A member that never met the issuer, or whose clock jumped since, uses what it has, and its refusal names
both times.

## Revocation by generation

A revocation must cover credentials that the revoker has not heard of, and a later invitation must undo it, without comparing
clocks. Each name has a generation: revoking raises the minimum, and an invitation carries the current one. Each revocation has
its own setting key, so last-writer-wins cannot lower the minimum.

Revoking the founder must not lock out the 600 nodes that it invited, and must stop a thief from inviting more. A certificate
from a revoked issuer is therefore valid only if the revocation lists it. The first version accepted any known enrolment;
[code-audit.md](code-audit.md) has the counterexample.

## Wrong guess: one cluster key for bundles

The first version encrypted bundles to a key that every member received. Writing the revocation section of the manual showed
the hole: a revoked laptop keeps that key. Bundles are now encrypted to each current member's own key, at about 110 bytes a
member, and there is no shared decryption key.

# A lazy value stayed confirmed when no server had it

**Found by** the values, durability, console and siblings testers, all models.

**How it showed.** `Only here` was empty, and the console said "safe to close", while the laptop had the only copy of a photo:

- the confirming server had been restored from a backup, or destroyed and revoked;
- an old bundle confirmed a photo that the server had collected, and that a revert had written again;
- the server's file of an equal photo was damaged, and it compared only the size;
- a scoped `repair` committed a row again without pinning its cached photo.

**Cause.** A pin stored one bit, without the write or the server that it was about, and only a link could clear it.

**Fix.** An unconfirmed pin has a random write ID, which a bundle's confirmation must repeat. A confirmed pin names its server. It is withdrawn when that server is revoked, reports a loss,
sends a vector without commits that it had confirmed, or requests the value. Another server's earlier answer counts only while its link lasts. A server hashes a file before it confirms
a write or answers for its holders. Every commit pins each reference whose bytes the node has.

**Rejected.** Accepting a bundle's confirmation only if its vector covers the writer's last commit: a laptop that keeps writing would never get one. Withdrawing all values of a restored
server by bundle: the next bundle would carry every photo that the site ever wrote, so only those of the lost commits are withdrawn. Hashing confirmed pins at each link: each `meshdb sync` would read them all.

**Cost.** One read of the file for each confirmation of a value that the server already had. New suffixes of pins, and two optional fields in a bundle. A pin of format 4 names no server, so it is
sent or offered once more if any server was revoked.

**Also fixed.** The random test failed twice in about 4,000 histories with "could not get 1 of the values", although the server had it: the answer to a concurrent offer was still under way. `sync` now asks again before it fails.

**Tests.** `TestEachPhotoIsOnAServerUnlessItIsOnlyHere`: of 100 histories, 4 fail without the write ID, 1 without the withdrawal by vector, 21 without the hash and 5 without the withdrawal at a revocation.
It runs 16 histories by default, and 4,000 passed once.
`TestOldBundleDoesNotConfirmALaterWrite`, `TestBundleOfARestoredServerWithdrawsOnlyItsLostValues`, `TestConfirmationEndsWithTheRevocationOfItsServer`, `TestWithdrawalIsDurableAndVoidsEarlierAnswers`, `TestPinsOfFormat4AreRead`.

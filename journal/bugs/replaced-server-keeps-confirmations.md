# A replaced server kept its predecessor's confirmations

Found by the console tester, a model. A server was destroyed, revoked, and replaced under its name. A laptop that learned of both by a bundle or another laptop said "safe to close" with the only copies.

**Cause.** Confirmations were kept by name, and withdrawn only if that name was revoked at the time of the check.

**Fix.** A contact records the key of the node that gave its vector, and counts only while that key is valid. A pin still names its holder, so a node stores how many revocations of each name it has handled, and withdraws the name's answers at each new one.
The predecessor's own commits count as "Only here" too.

**Test.** `TestConfirmationsEndWhenTheirServerIsReplacedUnderItsName`.

**Cost.** The replacement is asked again for values that it had confirmed before the revocation arrived. A contact of format 4 has no key, and so does not count if its name was ever revoked, until the next sync.

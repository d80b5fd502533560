# Changing one's own password on a laptop

## Problem

Since [accounts are signed](signed-accounts.md), `ALTER USER` on a laptop failed with error 1227. Whoever holds a laptop has its member key, its token and the
hashes, so other nodes cannot rely on the laptop having checked the current password.

## Options

These were compared by reasoning; only the last was built.

1. **Forward the statement to an administrator.** It does not work offline.
2. **Commit both passwords, encrypted for the administrators.** Other laptops cannot verify it, and one administrator's key would later decrypt every password.
3. **Reveal a preimage of a stored hash.** It is bound to no new password, so a node that relays it can substitute its own.
4. **A signing key derived from the password** (chosen). The administrator's record holds the public key. A change signs the next public key, the next
   login hash, the digest of the state that it replaces, and the member's key. A replay adds nothing, even after the password has returned to an earlier one.

A public key lets its holder test guesses, as a hash does. So the derivation is Argon2id with 32 MiB and 3 passes, and scopes filter keys as they filter hashes.
The record holds only a hash and a key, never the serialized account, whose `REQUIRE` clause the owner could otherwise remove.

## Which change counts

An administrator's reset starts a new tree of changes, so it stands without comparing clocks. A state also names the digest of the account's setting:
otherwise an unsent reset of format 3, which writes no key, would leave the old password's key in force.

Signatures alone do not suffice. Somebody who knows an earlier password can fork the tree at any later time, and no node can tell that from a laptop that was offline.
"Latest", "earliest" and "longest path" are all under the forker's control. So an administrator node signs a confirmation when it sees a change, and the first
confirmation stands. With the last one, an administrator that had been offline would undo a change of months ago. Among unconfirmed changes the earliest stands, which
usually agrees with the later confirmation. The cost is one more commit for each change, from each administrator that sees it unconfirmed.

A revocation keeps the changes that its author knew, as it does for an administrator's records.

## Accounts without a key

A laptop cannot add the first key: all that other nodes could check it against is the hash, which the laptop has too. Adding it at a login on an administrator node
would turn a login into a reset that outranks concurrent changes. So the owner runs the same statement once there, which checks the hash and signs an ordinary record.

## Cost

In one run of `meshbench features --scale 0.1` on a busy machine, an account's first change took 0.265 s, and its eleventh 0.217 s.

## Open

- Until an administrator has seen a change, the replaced password can override it.
- The loser of two concurrent changes gets its [conflict](bugs/void-password-change-opens-no-conflict.md) only from an administrator that has seen both.
- The first change of an account without a key is an administrator's record. Against a concurrent reset, the later stands and a conflict opens.
- The simulator has no member identities, so `TestRandomPasswordChangesConverge` draws the random histories. The fleet checker changes no passwords.

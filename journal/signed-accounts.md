# Accounts that a stolen laptop cannot change

## Problem

Accounts were last-writer-wins settings that any member could write. A laptop ran `CREATE USER` and `GRANT ALL`, synced once and was
revoked; the account then logged in to a server's API and invited an administrator.

## Options

These were compared by reasoning; only the last was built.

1. **Refuse the statement on a laptop.** A modified program skips the check.
2. **Refuse unsigned account commits in sync.** Format 1 has such commits, and later commits depend on them. One would strand all of a
   laptop's edits.
3. **Sign each setting's value.** The winner is still chosen by the commit's unsigned clock. A laptop could commit an old signed `GRANT`
   again after its `REVOKE`, or overwrite every account.
4. **A grow-only set of signed records** (chosen). A record's key is the hash of its value, and the store ignores any other write to that
   key, which needs no keys or signatures in the store. The order is inside the signed text, so a replay changes nothing. Revocations
   had the weakness of option 3, and new ones are such records too. The cost is that old password hashes stay.

Signatures left one route open: a laptop creates a procedure or trigger that contains `GRANT`, and `root` on an administrator later runs
it. Account statements are therefore refused in stored programs.

## Accounts of format 1

A commit's format, node name and clock can all be forged, so no rule over the commit set separates old unsigned accounts from new ones.
Each node copies them once, at its upgrade. An administrator signs its copy, with the original clocks and deletions, so that copies from
administrators upgraded on different days merge, and an old backup undoes no `DROP USER`. It signs before its first link or bundle, not
when it opens: otherwise `verify` on a backup would change its commit set.

## Enrolments

A modified laptop could delete its own enrolment, after which only its inviter could revoke it, or delete a revocation of format 1. Both
values carry their own signatures, so an immutable copy needs no new one. An enrolment keeps its mutable setting too, because a join that
starts over must replace the node key. What remains: where one invitation was redeemed twice, a member can choose which of the two keys
counts, and the other node must be invited again.

## Passwords

`caching_sha2_password` is the only salted scheme that ordinary clients speak. `CREATE USER` with 100,000 rounds took 38 ms. The library
refuses that method without TLS, which is how the Go driver and MariaDB's client connect on loopback, so the RSA exchange is ours. MySQL's
own client uses that exchange only with a flag, so a node without a certificate offers a self-signed one, as MySQL does. MySQL 9.7's client,
MariaDB 10.11's and the Go driver each logged in with and without TLS.

The first draft had the protocol's fast path. It answers "correct" or "send the password" before the limit on failed logins has counted
the attempt, so parallel connections could guess without limit. Each login now sends the password, and a digest in memory saves the slow hash.

## Finding what the laptop sent

`log --since` compared the author's clock. Retention's arrival records count only running time, so on a node that is rarely open nearly
everything would count as recent. They now hold the local wall time too. An exact time for each commit would add a key to every merge;
the records add none, and err only toward listing more.

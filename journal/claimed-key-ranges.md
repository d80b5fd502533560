# INT keys in claimed ranges

## Problem

[Random 53-bit keys](auto-increment.md) broke four of five real applications. Redmine and MediaWiki overflowed `INT` references, JDBC's `getInt` threw, and Django 5 deleted
the wrong row. `INSERT IGNORE` stored three references as one 2147483647, and `ORDER BY id` ran backwards after a restart.

## Options

A model of the schemes, without the database, gave these means of 10 runs: ten years, 30,000,000 rows, 10,560 enrolments and 338 offline restores, 32 of them from disk images.
The `BIGINT` figures are expected values.

| Scheme | Key space reserved | Duplicates | Rows without a key |
|---|---|---|---|
| **`INT`: random claims, invitations propose ranges, copies are detected** | 38% | 239, all from images | 0 |
| The same without proposals and detection | 52% | 2,462 | 0 |
| `INT`: servers delegate ranges, at best | 66% | 239 | 8,729 |
| `INT`: interleaving by 16,384 | 67% | 239 | 29,600,000 if one server inserts all rows |
| **`BIGINT`: a stored cursor, and a random jump in each process** | | 0.001 | 0 |
| `BIGINT`: above the clock and all keys seen | | 0.5; 27 if one clock is ten years ahead | 0 |

## Decisions while building it

- **A claim is its own commit, which bypasses the exclusive gate.** A transaction can roll back or be on a branch, so it cannot carry the claim. An ordinary commit would deadlock with
  a statement that has become exclusive after lost races.
- **The proposed range is a hash of the invitation's public key.** The administrator draws keys until one proposes a free range, about 8 of them. Certificates and the protocol did not change,
  and the existing signature covers the proposal.
- **A cursor shares the commit's fsync.** It goes to the write-ahead log first, 32 keys ahead, and exactly at a clean stop. A branch has another log, so its cursor is synced, 1,024 keys ahead.
  An ingestion bypasses the log, so it syncs a pending cursor first; `TestLocalValueIsDurableBeforeIngestedCommit` fails without that.
- **The `instance` file is read after its rename,** which changes the change time, and on Windows can change the creation time. A crash before the store records it counts as a copy.
  Accepting both identities would let the copies of that crashed directory share ranges.
- **Every repair that replaces the store abandons its ranges,** even without a loss, because it can salvage an older cursor.
- **A table's ID hashes the types that format 3 would have given it.** One migration on an upgraded and an old node would otherwise create two tables.
- **`IGNORE` refuses a value by where it lies:** above 2^40 beside a `BIGINT` key, inside a claim, or held by a key that was widened to `INT`. Tracing the value would miss one that a client sends back.
  Refusing every held key would refuse 300 for a `TINYINT` once any table has 300 rows.
- **A search for consecutive keys ends after 2^26.** Among scattered explicit keys, one long `INSERT` would claim the whole key space, permanently.

## Cost

CPU seconds of the server, three alternating runs each, on a busy machine:

| Work | `INT` before | `INT` after | `BIGINT` before | `BIGINT` after |
|---|---|---|---|---|
| 10,000 inserts of one row | 5.98, 6.12, 7.04 | 6.41, 7.02, 6.87 | 6.22, 7.29, 5.95 | 6.46, 5.92, 5.72 |
| 300 inserts of 500 rows | 1.84, 2.02, 2.09 | 1.69, 2.05, 2.07 | 1.97, 1.97, 1.76 | 2.05, 1.91, 1.87 |
| Import of 1,000,000 rows without keys | 5.14, 5.49, 5.06 | 4.92, 4.93, 6.14 | 5.02, 4.91, 4.75 | 5.59, 5.51, 5.01 |

The import then lost a map write, a type comparison and a context check for each key, which gained nothing measurable. In a second series, single inserts took 5.72, 5.97 and 6.32 s before and
6.30, 6.02 and 6.63 s after for `INT`, so those may cost 5% more; the runs of one build differ by more than that. A process that makes 2,000 inserts calls fsync 4,030 times, against 4,026: each start
replaces and records the `instance` file.

## Wrong guesses, and what is open

- `TestGeneratedKeyHistories` first required one ascending sequence for each table. A branch can still have `INT` after its node has changed the column to `BIGINT`, so it is one for each type.
- A generated insert below 2^40 marks one cell as computed, so that it conflicts with an equal insert from a disk image. That was expected to cost nothing else, but seed 79 has a restored node that merges
  its branch a second time, and each such row is then in a conflict of equal values. Nothing is lost, and `keep` closes it.
  An `UPDATE` of that cell removed the mark, so [row identity](row-identity-redesign.md) replaced it with a tag and `FlagGeneratedKey`.
- Only the founder's cursor first started above a table's rows. After `CREATE TABLE ... LIKE` and a copy, a laptop then gave a new row the key of a deleted one. Now every new `INT` cursor does.
  A cursor inside a claim never does, because scattered explicit keys would use up a range at each start.
- An equal update of the marked cell on both images removes the mark. It belongs on the row's presence.
- A table has no such cell if all its columns are in the key or merge by maximum. A key that an image repeats there is one row, without a conflict.
- The first start after an upgrade counted as the member's first. But a directory of format 3 has no `instance` file, so a restored copy of it passed too, and repeated key 1.
  Every upgraded directory now takes a random owner. The cost is that an upgraded founder never counts from 1. Comparing a file's birth time with the first commit was not built, since it trusts the clock.
- One invitation, redeemed through two disconnected servers, gave both directories the same first key. An enrolment now omits up to 8,191 keys, by a hash of the node's key. Two directories that each insert
  n rows into one table before the servers sync still collide with a probability of about 2n / 8,192. A range for each server cannot be checked by the inviter, and a larger offset makes every member claim twice.
- The inviter needs no proposal for its own enrolments, so it now gives them another range, which ends that collision whenever one of the two servers is the inviter. For two other servers
  it remains. Neither can know of the other, so an exact rule must reserve a range for each pair of an invitation and a server, which 2^31 keys do not hold. Random ranges in place of all proposals would lower the
  probability to 2n / 260,000,000, but give it to every pair of concurrent enrolments: by calculation, 1,000 laptops that join through 40 disconnected servers and insert 100 rows each would have
  a collision in about 30% of such rollouts, and now have none.
- A third attempt at that collision built nothing either. A slice of the proposal for each server is exact only if they agree on their ranks, and with 100 servers holds 655 keys, so every laptop would claim again at once:
  10,560 more claims take another 32% of the key space. A pool for each server is exact once all have seen it, but is itself a random claim until then, which is the case of the disconnected rollout.
- The fourth attempt [ends it for small clusters](bugs/reused-invitation-repeats-keys.md), where the key space has room for a slot for each server.
- A new `BIGINT` cursor started at random, so a copied table could continue below the node's own keys. It now jumps from the node's highest cursor. Starting above the table's rows would put all nodes close together.

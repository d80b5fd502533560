# Looking at, restoring and detaching a backup

**Problems.** Three ordinary steps of an operator did damage:

- `verify` with the new executable migrated the pre-upgrade backup, which its own release then refused.
- A server's backup, served for a drill, dialled production, replicated its test edit, and removed the original's address.
- No supported way gave a copy that could not do that.

## Looking never migrates

| Option | Verdict |
|---|---|
| Open the store, and skip the migration | Formats 1 to 4 need rebuilt indexes to be verified, and every part that writes a local key at its start would need to know |
| Refuse after reading the format key | Reading it opens Pebble, which replays the log and writes files. And the operator still could not verify. |
| A copy-on-write file system | The lock, token and instance files bypass the `vfs`, and a rebuild needs a disk |
| Open a temporary copy, with hard links to the tables and lazy values | **Chosen.** No part can change the original, whatever it does at its start. |

The `instance` file, which each start replaces, now begins with the format. Without that line a directory is copied. On 3,084,946 rows (676 MB), `status` through a copy took 0.37 to 0.55 s, and release 5's own 0.25 to 0.28 s.
On a file system without hard links the copy is a full one. Damage that `verify` finds in a copy is reported, and not recorded in the original.

## Detach

`detach` is a backup, followed by a change of identity. It took 3.1 to 3.4 s on the same data. Using the backup gives a running source, checksums and a clean staging area for free.

Every signed record names the cluster's root, so all become invalid. Deleting them from the store would make its settings differ from those of a node that replays its log.
They stay, and are ignored without a log line. The founder signs the *result* again: the accounts after all password changes, and the scopes after all disputes.
Signing each record again would have revived those that a revocation had voided. Enrolments and addresses are ordinary settings, and a commit deletes them.

**Wrong guess.** I expected branches to need nothing. A branch tells its own commits by the name `NODE@BRANCH` in their epochs, so under a new node name its merge succeeded and delivered nothing.
The test caught it. The manifest now keeps the former name.

## A served backup beside its original

| Question | Chosen | Why not otherwise |
|---|---|---|
| How does it find the original? | It dials its own advertised address, and each greeting names the other processes with its key that the peer is linked to. | A restore dials every server except itself, so it never met a server's original directly, and a laptop has no address. |
| What stops? | Local commits, in the store. Queries and downloads go on. | Refusing SQL would also stop the operator who only wants to read the backup. A check in the SQL engine would miss the API and the address. |
| For how long? | Until a later start finds no original | If it ended with the link, a restart of the original would let the drill write. |
| Which copies? | Only backups | A cloned disk cannot tell which of the two is the original, and both would stop. |

A restored process goes on looking, since its original can return late. In the first version that let a later drill stop the restored production node. So a greeting says whether its
sender is still restoring, and a node that has finished ignores those.

A false alarm is possible: a server keeps the link of a machine that lost power until its liveness timeout. A backup that starts within that time must be restarted once.
A drill finds no original that is down, or a laptop that is offline, and is then a restore. Only `detach` is safe in every case.

# `serve` deleted the backups in `DIR/backup`

The record tester, a model, found it. A backup to `DIR/backup/monday` succeeded. The next start deleted `DIR/backup`, and the undamaged node refused SQL as a restored one.

**Cause.** The mark of a backup is a file named `backup`. `checkRestore` and `accept-loss` took any entry of that name for it, and removed it recursively.

**Fix.** A directory is no mark, and the removal is not recursive. `backup` also refuses a destination in any entry of a node, since a start
or a repair empties `store/staging` and `store.repair` too.

`TestSubdirectoryNamedBackupIsNoMark` and `TestBackupRefusesAReservedDestination` show it.

**Cost.** A script that backs up to `DIR/backup` must name another directory.

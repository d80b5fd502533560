# Prior values: captured on apply, inside the row

## Problem

A revert needs the values that a commit replaced, on any node that retains the commit. A row's history must list in
50 ms, and `restore` needs a deleted row's last values.

## Options

1. **Send them with the commit.** Simple, but every update carries two values and every delete a whole row, on links
   where bytes are the wait. segment-format.md has the measured cost.
2. **Look them up in the log.** An operation names the commit that wrote the old value. That commit is usually older
   than the retention period, or was never received because the node began with a first copy.
3. **Capture them on apply, in an undo record per commit.** This fails when two commits supersede the same version: the
   second finds it gone. It also gives no index from a row to its commits.
4. **Capture them on apply, under a history key per row.** Correct, but it adds about 550,000 sorted keys to the main
   job's 2,000,000.
5. **Capture them on apply, at the end of the row's own value.** The merge rewrites that value anyway, so this costs a
   few dozen copied bytes and no key.

## Decision

Option 5. A record lists every reference of its operation, with the value where this operation removed the version, so
the case in option 3 is answered by the other record of the same row. Three features then need no structure of their own:

- a tombstone is a deleted row whose history holds its last values, and collecting it is dropping the history;
- a row's history is one read;
- state sync sends prior values along with the rows.

Traffic is skewed, so a hot row's history would grow without bound and slow every read. Above 512 bytes it moves to an
archive key. The key ends with a hash of its content, which makes it harmless to write twice when a local commit is
replayed after a merge.

The price is that garbage collection must rewrite rows instead of deleting a key range.

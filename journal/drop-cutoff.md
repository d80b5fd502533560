# A drop states its cutoff

## Problem

A migration copies a table or column, and drops the original. A write that reaches the node between the two is in neither. Release 5 tried to find the copy: it recorded statements, followed
temporary tables, matched one connection's queries to another's inserts, and compared rows. That took 2,614 lines, and had 10 open scripts. The design review ran 52 migrations on three connections, each
with a write between the copy and the drop.

| Design | Writes missed, of 52 |
|---|---|
| No tracker | 49 |
| The tracker of release 5 | 26 |
| On a branch, without a tracker | 0, and no needless conflict |
| On a branch that was refreshed between copy and drop | 46 |

## Options

| Option | Result |
|---|---|
| More shapes for the tracker | A client can copy in any way. |
| An automatic cutoff at the connection's first read | Rejected by the review's trial: 18 fixed scripts failed. |
| **Refuse the drop unless a branch or `mesh_drop_cutoff` states the cutoff** | Chosen. Six of the seven open scripts of lost or miscounted edits pass with a cutoff before the copy, and all 36 fixed ones. |

The cost is that an unmodified migration stops at its first drop, and that a write after the cutoff is a conflict even if a later batch has copied it.

## Details that the rule needed

- **`'now'` after a refusal.** The natural reaction to the error is to set `'now'` and repeat the drop, which is the "no tracker" row above. So `'now'` is refused for an hour. A time is accepted: it is a deliberate statement.
- **A drop covers a prefix of each epoch.** If another connection's write precedes the migration's own `TRUNCATE` in one epoch, leaving it uncovered would list every row. The drop's commit instead writes that value again, which opens one conflict.
- **The migration can supersede a missed write,** by clearing the old column. Such rows are looked up in their history. If `gc` has passed the cutoff, the drop is refused; release 5 listed all rows.
- **A failed `SET` restores the variable's text,** which evaluates `'now'` again. The resolved state is saved and restored beside it.
- **A moved foreign key** used the copy's recorded snapshot to distrust a parent that took a used key later. It now uses the creation of the new parent's table, and the cutoff if one is set. A test with a copy through a temporary table that was older than the new table showed that the creation alone is not enough.

## What a tester found

A tester, a model, found five ways in which a drop still discarded a write without a conflict. Each makes the cutoff later than the copy.

| Case | State |
|---|---|
| The hour after a refusal was kept in memory, so a restart, and each command on a stopped node, accepted `'now'`. | Fixed: the time is a local key. |
| `'now'` was the node's state, while the copy read the older snapshot of an open transaction. | Fixed: it is that snapshot. |
| The refusal advised "a new branch". One that is created after the copy is the refused `'now'` by another name. | Open. The error now says that the copy must run there too, which prevents nothing. Refusing such a branch would also refuse a migration that starts over on it. |
| The variable reads as the text `'now'`, so saving and restoring it moves the cutoff. | Open. It should read as the time that it names. |
| On a branch, every commit of the branch counts as the dropping connection's own. | Open. `RecordOwnCommit` must record commits to branches. |

## What stays

Node-local tables keep a record of a copying statement. Their rows on other nodes are in no commit, so no cutoff can list them, and listing them at every drop would make each cache a conflict.
Several connections that empty the old table on main still open a conflict for each row; a branch avoids that.

## Effect on ordinary work

The script of ordinary work ran once with the three rules, with the stock table `shared_writable` and a global cutoff before each migration. Its 9,600 transactions and seven migrations had no refusal, and the conflicts of
release 5: 30 for equal numbers, and 59 for an added foreign key.

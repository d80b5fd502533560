# Real applications on two nodes

Of five applications, one installed and ran on format 3. Row locks, `INT` keys, node-local tables, policies and installer SQL were then built from single reproduction cases.
[experiments/applications](../experiments/applications) is the first run of the applications themselves.

| Application | First result | Change |
|---|---|---|
| Django 5, Redmine 5.0, OpenMRS's schema | Passed with their policies | None |
| Open Hospital's installer | One error | Omit an invalid foreign key under MyISAM |
| WordPress 6.1 | 12 `unique` conflicts in `wp_options` | Another primary key |
| MediaWiki 1.39 | Passed until the first sync; then three of the server's four users got error 1213 | Interleaved keys |

A single round of use and sync would have passed MediaWiki. The scenario has two for that reason.

## Interleaved keys

MediaWiki compares a revision's generated key with the highest in `slots` and `archive`. If it is not higher, it deletes the row, reads the maximum `FOR UPDATE`, and inserts
that plus one. After a sync, that happens for every edit on each node but the one with the highest range. The locking read then needs a later snapshot than the plain
one, hence error 1213. Worse, the new key is the other node's next.

| Option | Verdict |
|---|---|
| `READ COMMITTED` | Would end the error and leave the collision. Not run. |
| `BIGINT` keys, which have gaps | Every referring column must change, and two nodes below the highest still compute one key. Not run. |
| A trigger with a node-local counter | Needs no server change, but its row lock serializes all edits. Not run. |
| Every node continues above the highest key | The [key model](claimed-key-ranges.md) rejected interleaving as a default: it needs a step above the number of nodes. |
| **MySQL's `auto_increment_increment` and `auto_increment_offset`** | Were refused. They are what operators use for several primaries, and MediaWiki can set them. No error and no needless conflict. |

The highest key includes deleted rows, because `archive` keeps the IDs of deleted revisions. It is read at each statement, with two seeks, since a sync can raise it at any time.
The cursor has its own field: sharing the `INT` one would move a node past its claims. The default path pays one lookup of a session variable.

## Isolation

With a category that did not exist yet, `WikiPage::updateCategoryCounts` got error 1213 on one node: it reads the row's absence, and then upserts it. InnoDB lets such a write
use the newer row; meshdb's `REPEATABLE READ` does not, by design. MediaWiki's connections therefore use `READ COMMITTED`, as Django's do by default.

## Foreign keys under MyISAM

Open Hospital creates a MyISAM table, and adds a foreign key to a table that an earlier step renamed. MySQL parses and discards it. Discarding all keys of such tables would
remove constraints that earlier releases enforced, so only those without a parent are omitted. The engine's kind is a table attribute; remembering it in the session would have
made the result depend on how the installer connects. Concurrent creations do not compare it, since a node of format 3 does not record it.

The first run stopped earlier, at `CONVERT TO CHARACTER SET utf8` of a text primary key. The cause was the test: the installer's own first step creates the database as `utf8`.

## Rows that both nodes create by name

WordPress inserted six options on both nodes, with equal values and different generated IDs. Four were transients, which an object cache would remove; two were not.
A node-local `wp_options` would stop settings from replicating. With the name as the primary key, both inserts are one row, and `latest` merges them.

That works only while nothing refers to the ID. MediaWiki's `linktarget` is referred to without a foreign key, so no rule could merge two of its rows and keep the references right.
The scenario therefore uses its category once before the laptop joins. Without that, and with a template, the first sync gave four `unique` conflicts, in `category` and `linktarget`. That remains open.

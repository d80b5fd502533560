# Schema IDs and replay

## Problem

Any node can run DDL offline, and deployment tools run the same migration on every node that they reach. The catalog
has to be a function of the set of commits, valid for every set, and must never hide rows: a row operation that names
a table or column ID has to find it.

## IDs

Random IDs would turn one migration run on 40 servers into 40 tables. So IDs are hashes, and the question is what goes
into them.

| In a table's ID | Consequence |
|---|---|
| Name and count of earlier holders only | Two different `CREATE TABLE t` share an ID, and column 2 means different things in their rows. |
| The whole definition | A different comment or `VARCHAR` length splits the rows over two tables. |
| Column names and key encoding (the first plan) | `id INT` and `id BIGINT` share an ID. If `INT` wins, the other node's keys do not fit, and a key cannot be shown as NULL. |
| **Column names, which are generated, and the key's types** | Exactly what a row operation assumes. Other differences are a conflict on one table. |

The same worry about keys made narrowing a key column a refusal, and makes the wider of two concurrent key types win.

Object IDs are not enough to count a migration once. If two nodes both rename `a` to `b` and then `b` to `c`, the second
node's first step finds `c` and looks like a contradiction. So every change has an ID too: a hash of its content and of
how often its author had already applied that content. Replay skips an ID that it has seen. What differs between
nodes for one statement stays out of the hash: the writes that a drop had seen, a column's fill value, a trigger's
creation time. Drops are never skipped, because each adds what its author had seen. Restores then cannot be skipped
either, or "drop, restore" on two nodes would end dropped.

## Apply eagerly, or derive

The first design, which was never built, removed an index when its column was dropped. That needs one rule for "index, then drop", another for
"drop, then index", and a third to put the index back on a restore, for each kind of dependent. Instead the replay state
keeps every definition, bound by ID, and the catalog is derived: an index whose column is dropped is inactive, and is a
conflict unless the drop lists it as known. Both orders give one result, and a restore needs no code.

Deriving does not suit the names of tables and columns. If the holder of `t` were derived, `DROP TABLE t` would turn
`t_conflict_1a2b` into `t`, which is the name swap that we refuse elsewhere. Those names are assigned during replay and
stay. Foreign keys bind to a parent during replay too, since a binding by name must survive the parent's rename.

`Plan` has few rules of its own. It applies the change as a peer would, after encoding and decoding it, and refuses it if
a new conflict appears. A rule therefore cannot be enforced locally and forgotten in the merge.

A modification carries the definition that it replaces, and merges attribute by attribute. Comparing whole definitions
would make a rename and a concurrent retype a conflict; last-writer-wins would lose one of them silently.

## Expressions

An expression is kept as its author's text, with a column ID for each reference. Printing the parsed tree would make the
stored meaning depend on the printer, and the engine's own notes say that it drops parentheses. The parser gives no
offsets, so references are found by spelling; if there are more such tokens than references, as in
`day + INTERVAL 1 day`, each is replaced by a probe and parsed again.

Functions are allowed by list, because the engine's `IsNonDeterministic` marks a function and cannot see the other
causes that its source shows: `CONVERT_TZ` and `STR_TO_DATE` read the local time zone, and a `TIME` becomes a datetime
with today's date. A new session copies the global variables, so the evaluating session overrides those that expressions read.
`REGEXP` keeps match state in the expression node, so goroutines take instances from a pool.

A build without the `gms_pure_go` tag evaluates `REGEXP` with ICU, and could disagree on unusual patterns, so it
refuses to start. One gap remains: Go leaves the conversion of an out-of-range float to an integer to the processor.

Evaluating through the engine costs about a microsecond, mostly in boxing and type conversion. A second evaluator for
common shapes would be faster, but would have to agree with the engine in every corner. Caching results by input bytes
cannot disagree. Old and new binaries alternately, three runs each, on a shared machine, in nanoseconds:

| Check | Before | With a cache of 512 inputs |
|---|---|---|
| `n BETWEEN 1 AND 7`, one repeated value | 640-1,019 | 45-51 |
| `price > 0` on `DECIMAL`, repeated | 1,098-1,676 | 35-53 |
| `text IN ('a', 'b', 'c')`, repeated | 2,851-3,836 | 46-58 |
| `n BETWEEN 1 AND 7`, every value distinct | 869-1,252 | 827-1,436 |

A check on dates or identifiers gains nothing, and still costs about a second of one core for a million rows.

## Speed of replay

`go test ./internal/model/schema -bench LargeSchema`: 80 tables with two foreign keys, a unique index and a check each, and
3,040 records. Types and expressions are already cached. Three runs:

| Step | Time |
|---|---|
| Decode all records (JSON) | 22-25 ms |
| Replay all, as after a record that sorts into the past | 10 ms |
| Replay one record that sorts last | 1.0-1.2 ms |
| Plan one change | 0.9-1.1 ms |

JSON is the larger part of a load. A binary format would need a hand-written codec for a dozen structs, to save about
20 ms at a start. Tables point to each other through foreign keys, so each catalog has its own `Table` values; their
columns, indexes and checks are shared while the table's state is unchanged.

## Tests

Three nodes run random DDL, reverts and dismissals over a few names, and exchange records at random; every delivery
order must give one catalog, and every intermediate catalog must be valid. That test first failed by its own mistake: it
shuffled records into a non-causal order and still expected each added column to exist before its table had arrived.
A second test runs one random migration on two nodes with interleaved clocks and expects no conflict.

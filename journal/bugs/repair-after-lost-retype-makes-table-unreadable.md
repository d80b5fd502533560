# `repair` after a lost retype made a table unreadable

The operations tester, a model, found it. A laptop widens a column, writes a value that needs the new type, and loses the `ALTER` to damage.
After `repair`, scans of the table failed with error 1264 on every node, with no conflict, and `verify` passed.

**Cause.** A column's values are converted only if the schema's replay has seen another type for it. The lost commit was the only record of that type.

**Fix.** Before it rewrites a commit with a value or key outside its column's type, `repair` commits the schema change `allow_other_types` for that column.
The rules of a concurrent retype then apply: the cell shows NULL, a `schema` conflict holds the value, and a repeated `ALTER` shows it.
Omitting such writes was rejected, since it discards readable values. A binary key that is too long now counts as unfit too.

`TestValueOfALostTypeOpensAConflict` shows it. On running nodes, 36 kinds of lost schema commit (types, labels, `NULL`, keys, columns, tables) left every table
readable, with a peer, without one, and on a branch.

**Cost.** One more kind of schema change in format 3. Each read of such a column checks its values from then on; not measured.

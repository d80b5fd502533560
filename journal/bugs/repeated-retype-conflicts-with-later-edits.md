# A repeated retype conflicts with later edits (fixed for updates)

The history tester, a model, found it on running nodes, in [the fix of second retypes](second-retype-shows-original-value.md). Two nodes run the same two retypes. Each converted cell that one of them then
edited or deleted was in a conflict, although the other edited nothing. The tables are correct.

**Cause.** Each node's second retype writes its own conversion, and an edit supersedes only the one that it saw.

**Fix.** An update names the original of each conversion that it replaces, by its origin and clock, and later updates inherit the name. It does not compete with another conversion of that original. A revert or merge of the cell
removes such a conversion, which would otherwise outrank its value.

**Rejected.**

| Rule | Counterexample |
|---|---|
| Conversions open no conflict. | An edit that the stale node made before its retypes vanished, since its conversion had superseded it. |
| A conversion is void if an equal retype had seen its origin and has none left in the cell. | A retype does not convert a value that is losing on its node, so the other node's conversion would end that conflict. |
| A copy of a conversion yields too. | The revert of an edit would yield to a concurrent edit without a conflict. |

**Cost.** A merge rule of format 5, and a mark of 8 bytes on each later update of a converted cell.

**Open.** A deletion still opens a `delete` conflict (`repeated_retype_conflicts_with_later_edits.py`). It could carry the same names, but the other conversion would then stay in the deleted row with no conflict whose resolution removes it,
and so keep a patient's value after `gc`. If `gc` removed it, a concurrent restore or insert would give a conflict only on the nodes that have not collected. Applying retypes on read, [as for local tables](second-retype-of-local-table-shows-first-value.md),
needs no conversions at all, but every comparison of two values would need their versions.

**Test.** `TestRepeatedRetypeConflictsWithNoLaterEdit`.

# `repair` failed after the first of two retypes was lost

The operations tester, a model, found it. A laptop retypes a column, writes a value, and widens the column again.
If the first `ALTER` was unreadable, the repaired store did not verify, so `repair` replaced nothing, with or without a peer.

**Cause.** The second `ALTER` expects the lost type, so it opens a conflict and leaves the column as it is. It also marks the column as holding other types,
which made the rewritten value a conflict that nothing had stored.

**Fix.** That of [the unreadable table](repair-after-lost-retype-makes-table-unreadable.md), which marks the column before the value is written.
The case "second retype" of `TestValueOfALostTypeOpensAConflict` shows it.

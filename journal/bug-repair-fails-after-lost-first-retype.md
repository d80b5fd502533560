# `repair` fails after the first of two retypes is lost (open)

The operations tester, a model, found it. A laptop retypes a column, writes a value, and widens the column again.
If the first `ALTER` is unreadable, the repaired store does not verify, so `repair` replaces nothing, with or without a peer.

**Probable cause.** As in [the unreadable table](bug-repair-after-lost-retype-makes-table-unreadable.md), a rewritten value does not fit its column's type. No fix was attempted.

`repair_fails_after_lost_first_retype.py` in `test/knownbugs` shows it.

# `repair` after a lost retype makes a table unreadable (open)

The operations tester, a model, found it. A laptop widens a column, writes a value that needs the new type, and loses the `ALTER` to damage.
After `repair`, scans of the table fail with error 1264 on every node, with no conflict, and `verify` passes. Repeating the `ALTER` makes the table readable.

**Cause.** `addOperations` omits writes to missing columns, but does not check that a value fits its column's type.

No fix was built. Omitting such writes would discard readable values that a repeated `ALTER` now recovers. They should open a conflict instead.

`repair_after_lost_retype_makes_table_unreadable.py` in `test/knownbugs` shows it.

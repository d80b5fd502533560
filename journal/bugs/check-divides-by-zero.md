# A check that divided by zero passed

The manual listed it as a difference. `CHECK (dose / weight < 5)` accepted any dose with a weight of 0.

A check has no session, so its warning reached no statement. The editor now repeats it, and strict mode fails the write. A synced row still takes the quotient for NULL, so no derived data changes.

`TestStrictWriteFailsIfCheckDividesByZero` shows it. A local write evaluates a check with a division twice; not measured.

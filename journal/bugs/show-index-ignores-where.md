# SHOW INDEX ignored WHERE

The review tester, a model, found it. A migration that tested for its index skipped it.

The library never reads the condition. The session now runs it as a query of the rows. `SHOW TRIGGERS FROM` and `LIKE ''` were ignored too, and now apply.

`TestShowAppliesItsClauses` shows it. No cost was measured.

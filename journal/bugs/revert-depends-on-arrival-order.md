# A revert's preview differed between nodes with equal commits

A tester, a model, had reported it, and nobody had reproduced it. Each intent history now ends with dry runs of three reverts on every node that has all history, and two of the first 4,000 differed (`-survey keys`, seed 31301422).

**Cause.** Two nodes had deleted one row. Only the deletion that arrives first records the removed values, and the search for the row's last removal skipped a record without them. So the nodes put back different prior values.

**Fix.** That search completes each record, and breaks a tie of clocks by the commit's ID.

**Cost.** None was measured.

**Test.** That seed in `TestKeyIntentHistories`, and `requireEqualPreviews` in every intent history.

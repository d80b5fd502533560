# `history` omitted a value that a pruned commit overwrote

A model that corrected `diff` noticed it. After a state sync, `history` listed a retained update with its prior value only, and a retained insert
without the overwritten column.

**Cause.** `history` reads the values that a commit wrote from the row and its records. A pruned commit that a state sync brings leaves no record.

**Fix.** If an event lacks a value that its commit would have written, `history` reads the operation from the log.

**Test.** `TestRowHistoryHasTheValuesThatASkippedCommitSuperseded`.

**Cost.** Each such event reads its whole commit. Speed was not measured.

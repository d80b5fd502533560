# Undoing the revert of a drop kept a `sum` column, or ended a conflict

The core tester, a model, saw the first with a fuzzer, and the intent oracle found the second (`-survey keys`, seed 12003216).

- A branch edited a `sum` column and dropped it. Undoing the revert of that merge kept the column without a notice. The check for later data took the inverse term that the revert itself plans for another commit's.
- A column was dropped while a `delete` conflict held an edit of it. Undoing the revert of that drop removed the edit. A revert writes no prior value to a column that it drops, but it superseded the copy that its target had made.

**Fix.** The check skips the revert's own terms. A hidden value that the target only wrote again stays in place, so a `schema` conflict holds it.

**Test.** `internal/testing/sim/testdata/repeated_drops`.

# A browser test pressed Enter before its preview had loaded

`TestConsoleCorrectsADuplicateBesideItsOtherRow` timed out once in three full runs, with the dialog open and nothing submitted.

**Cause.** "Correct" now loads the rows that refer to the row, and disables Save until it can warn of them. A browser then ignores Enter.

**Fix.** `typeText` waits for an enabled submit button before it types a newline. No assertion or timeout changed.

**Cost.** Not measured.

A reviewer, a model, who did not write the change, confirmed this wait and the later retry in `clickElement`, because only a click that missed its
element is repeated, and that click is cancelled.

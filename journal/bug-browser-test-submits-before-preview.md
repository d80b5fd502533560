# A browser test pressed Enter before its preview had loaded

`TestConsoleCorrectsADuplicateBesideItsOtherRow` timed out once in three full runs, with the dialog open and nothing submitted.

**Cause.** "Correct" now loads the rows that refer to the row, and disables Save until it can warn of them. A browser then ignores Enter.

**Fix.** `typeText` waits for an enabled submit button before it types a newline. No assertion or timeout changed.

**Cost.** Not measured.

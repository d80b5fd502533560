# "Dismiss" promised a revert that was refused

Found by the console tester, a model. Every dialog ended with the same sentence.

**Cause.** The preview did not say whether a commit has an inverse.

**Fix.** A resolution's preview inverts its schema changes, and is `irreversible` if that fails.

**Test.** `TestConsolePromisesNoRevertOfADismissal`.

# A check with a function made the database undumpable

The clients tester, a model, found it. `SHOW CREATE TABLE` panicked.

It planned each check again in order to print it. It now prints the stored text.

`TestStoredExpressionKeepsItsMeaning` shows it. No cost was measured.

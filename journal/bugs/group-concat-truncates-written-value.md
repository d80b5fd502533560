# A write stored a truncated GROUP_CONCAT

The review tester, a model, found it. 1,024 of 3,000 bytes were stored, with a warning.

Strict mode turned only a division by zero into an error. It now does so for each warning that reports a lost value.

`TestStrictWriteFailsIfExpressionLosesValue` shows it. Writes that relied on such a conversion now fail, as in MySQL.

**Cost.** Not measured.

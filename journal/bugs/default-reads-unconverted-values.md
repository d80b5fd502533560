# A default read other values than the row stores

The clients tester, a model, found it. In an `INSERT`, `DEFAULT (urgency)` stored `2` or `HIGH` for the label `high`, and a `CHAR` kept its spaces. An import stored NULL for a default of a generated column
or with a division by zero, and an ENUM's ordinal as text. The test also showed it for SET, BINARY, TIME, YEAR, JSON and `FLOAT(M,D)`.

**Cause.** `INSERT` converted only numbers and dates before a default read them. An import evaluated the default without the planner's conversions, strict mode or generated columns.

**Fix.** Each column that a default reads passes through its stored type. An import computes the generated columns first, and evaluates the default that the planner has prepared.
Sending such imports through `INSERT` was rejected, because a row could then not precede its parent.

**Left.** Under `IGNORE`, a default reads a text that is too long before it is cut.

**Cost.** Not measured; only for defaults that name a column.

**Tests.** `TestDefaultReadsStoredValues`, `TestLoadFailsOnDivisionByZeroInDefault`.

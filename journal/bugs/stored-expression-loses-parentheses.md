# A stored expression lost its parentheses

The SQL tester, a model, found it. `CHECK ((status = 'open') = (closed IS NULL))` accepted invalid rows and refused valid ones.

The catalog stored the text of the expression's plan, and the library prints many plans as other SQL. That text is now stored only if it parses back to the declared syntax, and otherwise the text of the syntax is. Storing the syntax always was rejected, because the same migration on an old and a new node would then give two definitions. `SHOW`, `LIKE` and `CREATE TABLE ... SELECT` copy the stored text.

`TestStoredExpressionKeepsItsMeaning` shows it. Definitions that are stored already keep their text, and so their results; the changelog says which to review. No format changed.

**Cost.** Not measured.

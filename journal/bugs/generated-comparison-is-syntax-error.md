# A generated column of a comparison was a syntax error

The clients tester, a model, found it. A MariaDB dump with `AS (n > 0)` did not load.

vitess accepts a condition there only inside a second pair of parentheses. After a syntax error in a table's definition, the parser adds the pair.

`TestColumnExpressionCanBeCondition` shows it. No cost was measured.

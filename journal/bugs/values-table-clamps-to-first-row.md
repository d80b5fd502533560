# A VALUES table clamped later rows

The review tester, a model, found it. After `ROW(1, 5)`, `ROW(300, 500)` was read as 127, so a joined `UPDATE` wrote another row.

The library takes a column's type from the first row. The planner now converts each column to the type that a `UNION` of its values would have.

`TestValuesTableHoldsEveryRow` shows it. No cost was measured.

# Mixed collations in UNION and functions picked the first

The manual listed it as a difference. The result depended on the order of the operands, where MySQL fails.

The test of comparisons now also covers the set operations that compare rows, `REGEXP`, `LOCATE`, `INSTR`, `FIND_IN_SET`, `GREATEST` and `LEAST`. It does not cover `REPLACE()`, or checks and generated columns, whose stored definitions must keep a result.

`TestMixedCollationsAreRefusedWhereCompared` shows it. No cost was measured.

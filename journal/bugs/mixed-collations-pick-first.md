# Mixed collations in UNION and functions picked the first

The manual listed it as a difference. The result depended on the order of the operands, where MySQL fails.

The test of comparisons now also covers the set operations that compare rows, `REGEXP`, `LOCATE`, `INSTR`, `FIND_IN_SET`, `GREATEST` and `LEAST`. A second fix added `REPLACE`, `SUBSTRING_INDEX`, `TRIM`, the other `REGEXP_` functions, a call with a position, and the comparison of text that `CONCAT` or `COALESCE` combines from such a mix.

A new check or generated column is refused too. A stored one keeps its result, and a dump can declare one, so that it can be restored.

`TestMixedCollationsAreRefusedWhereCompared` and `TestMixedCollationsAreRefusedInDeclarations` show it. No cost was measured.

A reviewer, a model, who did not write the change, confirmed that `TestGeneratedColumnKeepsItsCollationMix` may declare its table as a dump does,
because MariaDB refuses both declarations with error 1267. Its writes had run under the dump's settings too, and use the defaults again.

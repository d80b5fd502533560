# Text for a BIGINT went through a DOUBLE

The clients tester, a model, found it. `'9223372036854775808'` was stored as -9223372036854775808.

The library falls back to a float, and its range test lets 2^63 pass. Go leaves that conversion to the processor, so a generated column could also differ between nodes. Such text and doubles now become a `DECIMAL` first, also as arguments of the functions that the library converts itself.

`TestLargeNumberIsAssignedExactly` and `TestLargeDoubleIsClampedAsArgument` show it; they were run on amd64 only. A generated column can compute another result, under semantics version 3.

**Cost.** Not measured.

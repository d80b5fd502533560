# Some checks and generated columns depended on the processor

The journal had it as a suspicion: Go leaves the conversion of an out-of-range float to an integer to the processor. A model ran about 70,000 evaluations of every allowed function, operator and cast with extreme numbers, on amd64 and on arm64 under QEMU, and compared them.

They differed for 2^63 or a `FLOAT` 2^31 in a JSON document, `BIN` of large text, `CAST ... AS YEAR`, `EXPORT_SET` of JSON, and a `DOUBLE` or JSON number for a `BIT`, `SET` or integer column. `BIN(-256)` was also wrong everywhere.

**Cause.** The library converts with Go's operator in those places.

**Fix.** Such a number reaches the library as a decimal or an integer, and `BIN` is computed like `CONV`. The same evaluations then agreed. No arm64 hardware was used.

**Test.** `TestStoredExpressionsDoNotDependOnTheProcessor`.

**Cost.** Not measured.

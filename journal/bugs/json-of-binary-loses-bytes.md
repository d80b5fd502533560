# A binary value in JSON lost its bytes

Found by the clients tester, a model. `JSON_ARRAY(x'00FF')` held an invalid string, and `JSON_OBJECT` an array of numbers.

**Cause.** go-mysql-server puts the Go value into the document.

**Fix.** Constructors, aggregates and mutating functions write MySQL's `base64:type15:...` string.

**Test.** `TestJSONEncodesBinaryValueAsBase64` in `internal/sql/engine`.

**Cost.** The value is a JSON string, where MySQL has an opaque type with the same text. A `BIT` stays a number.

# A request of many statements took quadratic time

The clients tester, a model, found it. Each statement normalized the whole remainder.

The parser now cuts the first statement off before anything else, unless it has a body.

`TestParseReturnsEachStatementOfRequest` covers the division; no test times it.

**Cost.** Not measured.

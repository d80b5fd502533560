# The console's pages skipped and repeated rows

**Found by** the console tester, a model.

**Symptom.** After a synced deletion on page 1, one row was never shown.

**Cause.** Pages were selected by offset.

**Fix.** Next and Previous continue at the primary key. A first fix left out the keys whose text does not compare in their order, and tables
without a key. Now an `ENUM` or `SET` continues at its ordinal, a `BIT` at its number, and a `FLOAT` in single precision. A table without a
primary key continues at its hidden key, which `POST /query` shows with `hidden_keys`. An order by all columns would not tell equal rows apart.

**Tests.** `TestConsolePagesWithoutSkippingRows`, `TestConsolePagesEachKeyTypeWithoutSkippingRows`, `TestConsolePagesMatchesOfEqualRowsOnABranch`
and `TestQueryEndpointShowsHiddenKeysOnlyOnRequest`.

**Cost.** The numbers of a page's rows are approximate after such a change. The planner makes no index range of a bound on an `ENUM`, `SET`,
`BIT`, binary or hidden key, so Next scans from the table's start, as an offset did, and Previous from its end. On page 2 of 524,288 rows without a
primary key, Previous took 0.7 s, measured once on a loaded machine.

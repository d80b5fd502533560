# A dump lost the AUTO_INCREMENT counter

The clients tester, a model, found it. After a dump was loaded, a new patient got a deleted patient's key, and joined that patient's archived note.

**Cause.** `SHOW CREATE TABLE` omitted the counter, so that a definition read alike on every node.

**Fix.** It shows the key after the highest below 2^26 that a row has or had, or the founder's counter if that is higher. A deleted key of another node's range is not carried, since
`AUTO_INCREMENT = N` cannot name it. `information_schema.tables` has the value only where it is the next key.

**Cost.** The founder can show a higher number than its peers, after a failed insert or an explicit counter.

**Test.** `TestShownTableKeepsItsCounter`.

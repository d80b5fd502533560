# A BIT key named another row, or none

**Found by** the console tester, a model.

**Symptom.** The timeline of key 5 said that the table never had it. If the table had key 53, the timeline and the conflict card of key 5
showed that row. A `YEAR` key of 0 failed too.

**Cause.** `ParseRowKey` passed numbers as text. `BIT` reads text as bytes, and `YEAR` reads "0" as 2000.

**Fix.** For these types, digits are a number. The command line and the API share the function.

**Test.** `TestConsoleOpensTheTimelineOfEachKeyType`.

**Cost.** None.

# Column definitions omit their origin

The clients tester, a model, found it on running nodes. An alias has no table or original name, the outer side of a join is `NOT NULL`, and
`BOOLEAN` has length 4.

**Cause.** The definitions are derived from the schema of the result, which lacks that information.

**Fix.** `planner.FindColumnOrigins` follows each column through the plan, at `COM_STMT_PREPARE` and at execution. A `TINYINT(1)` column declares length 1.

**Test.** `TestColumnDefinitionsNameTheirOrigin`.

**Cost.** One more pass over the plan of a query with an alias or a join; its time was not measured. JDBC reads a `BOOLEAN` as a Boolean.

# One NULL made a long `IN` list slow

Found by the clients tester, a model. 8,000 keys and a NULL took seconds on 10,000 rows, and 65,535 parameters timed out.

**Cause.** NULL has another type than the other elements, so the list became one equality for each.

**Fix.** The list keeps its other elements, followed by `OR operand = NULL`. A filter drops that alternative, which selects no row.

**Failed attempt.** With the alternative left in the filter, index selection compared each pair of ranges, for 2 s.

**Test.** `TestListWithNullIsHashed`. The tester's query took 0.08 s, and 0.11 s without the NULL, on a busy machine.

**Cost.** None.

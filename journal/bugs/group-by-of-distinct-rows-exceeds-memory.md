# GROUP BY of 3,000,000 distinct rows exceeds the memory limit

A lead of the access tester, a model. A search for duplicates in two columns fails with error 1038 from about 2,100,000 groups, although the manual's formula gave 400 MB.

**Cause.** A group also has a map entry and a buffer for each selected value. The estimate is right: the process grew by 960 MB for 2,000,000 groups.

**Failed workaround.** An index on the grouped columns did not help,
since the planner scans the table anyway. Grouping one range of a column at a time works.

**Fix.** [The grouping spills](../group-by-spill.md).

**Test.** `TestSpilledGroupsEqualThoseInMemory`.

# A branch merge made one row of two equal rows

Found in the earlier work on key updates, and shown by a script on running nodes. A branch and its node gave one key to two rows with equal values.
The merge left one row, with no conflict. Two nodes with the same updates got one.

**Cause.** The conflict compares the marks of effective presence versions, and a merge writes none on a shown row.

**Fix.** The merge writes the branch's presence as a pending version with its marks, and the rule counts it. An effective version would have
made the merge's revert delete the node's row. A later key update takes the conflict along.

**Test.** The last scenario of `internal/testing/sim/testdata/arrivals`.

**Cost.** A rule of semantics version 3. Speed was not measured.

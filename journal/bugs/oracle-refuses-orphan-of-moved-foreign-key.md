# The simulator took a kept orphan for a broken constraint

A survey of `TestDeliveryOrder` failed with seed 1053. A child's parent had been deleted concurrently. `ADD FOREIGN KEY` on the same column then listed the child under the new parent table too.

**Cause.** The product follows its rule that a child which was in a conflict stays in one when its foreign key moves. The oracle allowed a schema change to open that conflict only for the child of a reused key.

**Fix.** It also allows it if the child had a conflict with the same columns and value under the former parent table.

**Test.** `TestDeliveryOrderRegressions`.

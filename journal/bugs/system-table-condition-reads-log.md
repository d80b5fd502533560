# A condition on `mesh_policies` or `mesh_local_conflicts` read the log

**Found by** reading the planner's hook while adding a system table.

**Cause.** `WithSystemSearch` took every system table but `mesh_conflicts` for `mesh_commits`, so a `WHERE` on a column other than `id` filtered the rows of commits.

**Fix.** It names the tables that it narrows.

**Test.** `TestConditionsOnOtherSystemTablesDoNotReadTheLog`.

# A rule passes to an unrelated table or column

**Found by** the scopes tester, a model, and a reviewer. Dropping a renamed shared table shared the patients' table that had its former name. A renamed `full_only` table lost its rule, and the root moved to a column with its former name.

**Cause.** A rule whose table was dropped meant the present holder of the name that the table had when the rule was set.

**Fix.** A rule follows the chain of tables that took its table's names. `full_only` passes at once, and `shared` only to a table without a new reference to the root that has the last name or no other columns. A column passes on the name that it had at its drop.

**Failed attempt.** Using only the name at the drop loses the root in the usual migration by copy, which renames the old table first. For columns it emptied every laptop, as the laptops tester, a model, found. An earlier name now passes if only one column was added between the rename and the drop.

**Test.** `TestRulePassesOnlyToSuccessor`.

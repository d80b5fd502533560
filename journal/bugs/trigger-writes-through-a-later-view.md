# A trigger wrote through a view that was created after it

The privileges tester, a model, created a trigger with `DELETE FROM staging`, and then the view `staging` over a table that the account could only read. Firing it deleted that table's rows.

**Cause.** A trigger was authorized only at its creation, when the name meant nothing.

**Fix.** Once in each triggering statement, the definitions of the views that a trigger uses are checked for its definer and theirs.

**Rejected.** Authorizing the whole body each time would let a `REVOKE` from its creator stop a trigger, which the manual excludes.

**Cost.** That check, unless the definer has every privilege. A trigger without a definer that uses a view without one needs the privileges of the account that fires it.

**Test.** `TestTriggerChecksViewsThatFollowIt` in internal/sql/engine.

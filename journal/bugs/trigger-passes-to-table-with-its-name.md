# A trigger passed to a new table with its table's name

The migrations tester, a model, found it. One node created a trigger while another renamed or dropped the table and created a new one with that name. The trigger fired on the new table, without a conflict.

**Cause.** A trigger named its table only in its text.

**Fix.** Its creation records the table's ID, and replay makes it inactive, in a conflict, on any other table. A repeated creation adds its table. A drop that keeps a trigger on purpose, as the change of an empty table's
primary key does, lists it, and it then follows the name.

**Cost.** Two optional fields of format 5. A trigger of an earlier format still follows the name.

**Test.** `TestTriggerStaysWithTheTableThatItsAuthorMeant`.

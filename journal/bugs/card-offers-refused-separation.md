# A collision's card offered a separation that was refused, and counted a child for both inserts

Found by the console tester, a model. After `choose` on one column, the other's card still said "separate them". "In effect now" stood above values that a policy or an edit had replaced in the table.

**Cause.** The detail did not ask `FindInseparableColumn`, and counted a child if any of its references meant the insert.

**Fix.** Each insertion has `inseparable_column` and `shared_child_counts`, and `actions` omits `separate` if no insert can leave. The shown insert's card lists the cells in which the table differs.

**Test.** `TestConsoleOffersNoSeparationAfterAValueWasChosen`, `TestConsoleDescribesASeparation`, `TestConsoleNamesTheCellsInWhichTheTableDiffersFromTheShownInsert`.

**Two further cards.** A console tester, a model, found that a scoped laptop offered `separate`, which only a full node does; its card now says so (`TestScopedConsoleOffersNoSeparation`). For a child whose parent had lost
its `UNIQUE` value in a collision, the dialog of `restore` promised that a row returns, and the child got the parent's present value. A conflict that names no deletion now states both effects.

# A collision's card offered a separation that was refused, and counted a child for both inserts

Found by the console tester, a model. After `choose` on one column, the other's card still said "separate them".

**Cause.** The detail did not ask `FindInseparableColumn`, and counted a child if any of its references meant the insert.

**Fix.** Each insertion has `inseparable_column` and `shared_child_counts`, and `actions` omits `separate` if no insert can leave.

**Test.** `TestConsoleOffersNoSeparationAfterAValueWasChosen`, `TestConsoleDescribesASeparation`.

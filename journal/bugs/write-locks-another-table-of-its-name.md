# A write locked another table of its name

The clients tester, a model, deleted rows of a branch with a subquery on the node's table. That locked the node's rows, because a scan recognised the searched table by its name alone.

The database and branch now count too. `TestSearchLocksNoOtherTableOfItsName` in internal/sql/engine shows it. The fix has no cost.

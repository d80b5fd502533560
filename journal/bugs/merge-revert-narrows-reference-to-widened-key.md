# A merge's revert narrowed the column that refers to a widened key

A tester, a model, left it as a lead, and a scenario confirmed it. After the revert, a parent could have a key that no child's column could hold.

**Cause.** [The revert keeps a widened primary key](merge-with-widened-key-cannot-be-reverted.md), but inverted every other change of a type.

**Fix.** It also keeps the widening of each column that refers to a kept one, directly or through others.

**Test.** The last case of the scenario `reverts_of_migrations`.

**Cost.** None.

# A dump of a trigger with PRECEDES could not be loaded

The clients tester, a model, found it. The dump created the trigger before the one that its `PRECEDES` named.

`SHOW` and `information_schema` now list triggers in their firing order and without the clause, as MySQL does, so creating them in that order restores it.

`TestShownTriggersCanBeCreatedInTheirOrder` shows it. The stored statement is unchanged; no cost was measured.

# WITH CHECK OPTION made a dump unloadable

The clients tester, a model, found it. `SHOW CREATE VIEW` ended in `WITH`.

vitess's end of a body includes the token after it. The end is now found from the tokens, also for a view that is stored already.

`TestShownViewCreatesTheSameView` shows it. No cost was measured.

# A dumped trigger lost PIPES_AS_CONCAT

The clients tester, a model, found it. After a load, `||` meant `OR`.

vitess scanned an executable comment without the mode, and `SHOW CREATE TRIGGER` and `PROCEDURE` reported none. The markers are now removed first, and a mode that affects parsing is reported. A dump has no mode for a view, so a view's names are stored in backticks, and `||` in one is refused under that mode.

`TestShownRoutineHasItsMode` and `TestShownViewCreatesTheSameView` show it. No cost was measured.

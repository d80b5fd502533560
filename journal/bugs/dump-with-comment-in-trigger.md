# A dump with a comment in a trigger could not be loaded

The clients tester, a model, found it. The executable comment around the trigger ended at the first `*/`.

vitess's tokenizer has other rules than MySQL's, and only one entry point corrected part of them. `syntax.NormalizeText` now rewrites the text by MySQL's rules inside the one parser that statements, `PREPARE`, views and routines share. It removes the markers of an executable comment before vitess sees them.

`TestShownRoutineHasItsMode` and `TestNormalizeText` show it. No cost was measured.

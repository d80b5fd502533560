# Session variables were accepted and ignored

The review tester, a model, found it. `completion_type`, `timestamp`, `NO_ZERO_DATE` and others had no effect.

`SET` accepted all of the library's variables, of which few are read. `supported_variables.go` lists those that are implemented or change no result, and every other refuses any value but its initial one. `NO_ZERO_DATE` is implemented instead, because dumps and frameworks set it.

`TestVariableWithoutEffectIsRefused` and `TestNoZeroDateMode` show it. A program that set such a variable now gets error 1235.

**Cost.** Not measured.

# SET GLOBAL read_only protected nothing

The access tester, a model, found it. Accounts went on writing.

`SET` accepted all of the library's variables, of which few are read. `supported_variables.go` lists those that are implemented or change no result, and every other refuses any value but its initial one.

`TestVariableWithoutEffectIsRefused` shows it. No cost was measured.

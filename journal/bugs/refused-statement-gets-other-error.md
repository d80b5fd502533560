# Two refused statements were syntax errors

A model that read the manual against the code found it: `DEFAULT(n) + 1` and a bare `PASSWORD EXPIRE` gave error 1064, not 1235.

**Cause.** The parser lacks both forms.

**Fix.** They are among the syntax errors that are reported as refusals.

**Test.** `TestUnimplementedSyntaxIsRefusedBeforeAnyChange`.

**Cost.** None.

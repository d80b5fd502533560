# Stored objects and dumps with a `CAST` to a character set failed

The syntax tester, a model, found it on running nodes. A trigger of format 2 blocked its table after the upgrade, and a MariaDB dump with
`BINARY` in a view did not load.

**Cause.** Format 2 ignored the character set, and the first fix refused it.

**Fix.** The cast converts to that character set, in stored expressions too. A stored object with other syntax that is now refused still
fails, as the changelog says.

**Test.** `TestCastAppliesItsCharacterSet`.

**Cost.** Not measured.

A reviewer, a model, who did not write the change, confirmed the removal of this cast from the refused statements, because MariaDB accepts it, and the
new test asserts its results.

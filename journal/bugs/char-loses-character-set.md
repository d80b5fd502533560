# `CHAR(... USING ...)` lost its character set

The clients tester, a model, found that `CHAR(233 USING utf16)` failed with error 1105. A comparison with MariaDB then showed that
`CHAR(code USING latin1)` of a column returned bytes.

**Cause.** The library drops the character set whenever an argument is rewritten, and does not pad the bytes of a wide character.

**Fix.** The call is a binary `CHAR` whose bytes are padded and decoded. Bytes that encode no text give NULL, with a warning.

**Test.** `TestCharKeepsItsCharacterSet`.

**Cost.** An existing check or generated column with such a call can change its result at the upgrade, alike on every node.

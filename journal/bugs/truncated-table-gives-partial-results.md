# A truncated table ended scans early

The operator tester, a model, found it on running nodes. `SELECT` and `export` returned a part of the rows with no error, and `gc` hung.

**Cause.** A read past the end of an open file returns `io.EOF`, which also ends a scan.

**Fix.** The file system under Pebble reports a short read of a table as damage.

**Test.** `TestTableThatIsTruncatedWhileOpenFailsItsReads`.

**Cost.** None.
